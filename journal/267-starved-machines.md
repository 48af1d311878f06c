# 267. Starved machines

## The problem

In the [first run of the target](266-the-target.md), the hosts of the virtual machines withheld 68 cores while the machines used 171. The kernel counts that as steal time.
Of what a generator, gateway or meta node asked for, the best tenth lost under 3%, the median one 24%, and the worst tenth over 53%. A minute earlier much the same machines had been the bad ones (a correlation of 0.7), and seven minutes earlier less so (0.5).

The hot namespace's five gateways had equal shares of its jobs. The one that lost 2% answered 3,073 publishes a second, and the one that lost 73% answered 584.
Namespace 0 was led by a node that lost 44%, beside a follower that lost 29%. In the first eight minutes a node marked itself slow only seven times, since each single wait is far below the 20 ms that this takes.

## Options

- **Choose the machines at the start.** The better half, by the first 20 s, still had a tenth that lost over 41% later. And an operator should not have to.
- **Lower the 20 ms.** A slow node is dropped even if nothing takes its place, and a busy machine that runs several nodes would mark them at random.
- **Go by the delay of requests.** That blames a gateway for its home, and a leader for its load.
- **Go by the steal time**, which is the cause itself and costs one read of `/proc/stat` in 5 s. This was built.

## The rule

A node marks itself *starved* if, in each of two spans, its share was 15 points above the worse of a peer's two. The peer must be one that could stand in: a node of its home, or another gateway.
Like *outpaced*, it is no fault. Such a node leads only if the others of its home are no better, and a home exchanges such a gateway only for one that is unused and not starved. Stores are not marked, since a write already passes over one that lags.

## What came of it

On the second set of machines nodes marked themselves 191 times in the first six minutes. Several gateways had next to no work in the measured run, and that run kept pace. No run was made there without the rule, so its gain is not measured.

It costs hand-overs: 224 of single groups in those five minutes, or about a dozen changes of a home's leader, with no election. Each change of gateway also has jobs connect anew. Either may be part of the tail that remains.
