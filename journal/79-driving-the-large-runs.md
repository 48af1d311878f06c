# Driving the large runs

**The problem.** The target takes 10 to 20 generators and a preload of 1 TB, on 800 cores. Each run preloaded anew, one generator read all 700 nodes' metrics, and
a generator's own pauses were charged to the store.

## Using a preload again

A generator must know its paths' versions, for its conditions and for its checks. Only the last option was built.

| option | why not, or why |
| --- | --- |
| Start from the preload's versions, and learn the rest from conflicts | A run of the target overwrites millions of paths. The next would meet a conflict at each, and could check little |
| Roll each namespace back to the preload's snapshot | It is as much work for the cluster as the run was, and the generator must still learn which paths it touched |
| Save each generator's ledger in a file | It is exact. But one generator that is killed costs the preload, and the number of parts is fixed for good |
| List each namespace once, and deal the versions out through the store | It needs no state outside the cluster. One generator listed 10 million files in 36 s |

The listing is believed, so a write that was lost between two runs is not noticed. Each run's own read-back comes before that.

## The preload's cost

90,000 files of 32 KiB, in commits of 1,000, with each role in processes of its own. For each second of CPU a gateway took 250 MiB of files, the stores 195 and the generator 800.
A file cost each replica 20 µs. The gateway's profile is copying (23%), SHA-256 (18%), system calls (17%), TLS (10%), CRCs (8%) and coding (7%). Nothing there is plainly
wasted, so the servers were left alone. The bytes are the cost, which is why uploads go to all gateways and not to a namespace's own.

## The generator's pauses

A stand-in for the store answered each commit after 10 ms, and made 12 KB of garbage. One generator on eight shared cores sent it 28,500 commits a second for 60 s, over 3 million paths:
as many as one part of ten sends in a whole run of the target.

| the ledger | CPU for one marking, at the end | p99 | p99.9 |
| --- | --- | --- | --- |
| an object and two slices for each path | 1,600 ms | 84 ms | 152 ms |
| the same items in slabs, without pointers | 17 ms | 15 ms | 19 ms |

Both kept about 500 MB. Collecting more rarely was considered on paper: it leaves each pause as long, and at a whole second of misses, three of them fail a run.
