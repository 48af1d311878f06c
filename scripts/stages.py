import sys,glob,json,collections as C
d,rep=sys.argv[1],json.load(open(sys.argv[2])); skip=int(sys.argv[3]) if len(sys.argv)>3 else 6
t0=rep['started_unix_ms']//1000; end=t0+int(rep['duration_s'])
ph={};gq=C.Counter();stw=C.Counter();cpu=C.Counter();gc=C.Counter();sp=C.Counter();ev=C.defaultdict(list);node=[]
for f in sorted(glob.glob(d+'/*.ev')):
    last=None;n=0
    for l in open(f):
        x=l.split(); x+=["0","0"]*(x[0]=="#")
        if x[0]=='#':
            t=int(x[1]);ph[t]=x[2];sp[t-1]+=int(x[5])
            if last:
                cpu[t-1]+=int(x[3])-last[0];gc[t-1]+=int(x[4])-last[1];gq[t-1]+=int(x[6])-last[2];stw[t-1]+=int(x[7])-last[3]
                if t0+skip<t<=end:n+=int(x[3])-last[0]
            last=int(x[3]),int(x[4]),int(x[6]),int(x[7])
        elif len(x)==3: ev[x[0],int(x[1])//1000000].append(int(x[2])/1000)
    node.append(round(n/1e6/(end-t0-skip),1))
print('nodes',*node)
P=sorted(set(ph.values()));S={p:[t for t in range(t0+skip,end) if ph.get(t)==p] for p in P}
q=lambda v,p:sorted(v)[int(len(v)*p)] if v else 0
m=lambda c,p:q([c[t] for t in S[p]],.5)
cl=lambda g,p:q([rep['seconds'][min(max(round(t-rep['started_unix_ms']/1000),0),len(rep['seconds'])-1)]['groups'][g]['p99_ms'] for t in S[p]],.5)
for p in P:
    print(p,'cores %.2f/%.2f runq %.1f goq %d stw %d client %.0f %.0f %.0f'%(sum(cpu[t] for t in S[p])/1e6/len(S[p]),m(cpu,p)/1e6,m(sp,p)/1e6,m(gq,p),sum(stw[t] for t in S[p]),cl('small',p),cl('copies',p),cl('readers',p)))
for n in sorted({k[0] for k in ev}):
    o=[]
    for p in P:
        v=[x for t in S[p] for x in ev[n,t]]; o.append('%d'%(len(v)*8/len(S[p])) if n[0]=='w' else '%d/%.0f'%(len(v)/len(S[p]),q(v,.9)) if n[0]=='s' else '%.1f %.0f %.0f'%(q(v,.5),q(v,.9),q(v,.99)))
    if n not in('e.again','s.load','s.fill','s.awaitRoom') and (n[0]!='w' or int(o[0])>400): print(n,'|'.join(o))
print('cpu',*['%.1f'%(sum(cpu[t+i] for i in range(10))/1e7) for t in range(t0,end-9,10)],'gc',*[sum(gc[t+i] for i in range(10)) for t in range(t0,end-9,30)])
