# One checker for every kind of run

## The problem

The recorder and checker lived inside `test/promises`, and leaned on its scripts. They knew each fault, each group's replicas, that no disk filled and that every
zone was there. They lost replies through proxies with sockets of their own, and read back every version of every namespace. Faults from a seed, the simulation, and millions of calls on separate
machines each break one of those assumptions. A second checker would have had blind spots of its own and half the use, so the first one moved to `lab/check`, and the scripts now stand on it.

A scripted record is judged as narrowly as before. Any other is *untold*, and `docs/promises.md` lists what that allows. The largest loss is that an audit counts only once the cluster says that it is whole:
with disks that rot and nodes that vanish unannounced, a missing shard cannot be told from one that was wrongly erased.

## Porcupine

The exact check takes the order that the cluster claims and verifies it. That is sound, but it is one program, and a mistake in its model would hide a breach. Three ways to get a second opinion were weighed on paper, and only the last was built.

1. One model of the whole tree, without version numbers. After a fault, dozens of blind writes are under way at once, and every order of them would be tried.
2. The same, with the numbers as outputs. It is fast only if the numbers prune the search, and then it repeats the exact check.
3. A register of sizes for each contested path, and a counter for the head. No version number orders a path's writes. It does not see that a listing is of one moment.

Two things keep the search short. A read that lasts all through another of the same value is dropped, since it fits wherever that one does. And a path's history is cut where no write to it is under way.
The bound is in steps and not in seconds, because a simulation's clock stands still while it computes.

That was not enough. With 48 jobs on one namespace, 1,070 of 5,538 windows took over 20,000 steps and the worst 2,666,915, too near the bound of 20 million for a test that must not flake.
So a search that has spent 100,000 steps tries the order that the cluster claims, and goes on freely only if that does not fit. The verdict is the same either way, since any order that fits is a proof.

The first real record failed, with 160 breaches that the exact check did not see. The new model was wrong: a `not_found` names its path, and that was taken for a file of no bytes. The doctored
records had not shown it, since their errors named no path. It also failed the first runs of `make faults` and of the simulation. Once it was mended, the same record passed.

## Millions of calls

Reading back takes about five calls for each version, so a long run that kept every version would take longer to read than to make. Judging and deleting namespaces as the run goes was considered on paper. It would
bound memory, but no data would live through more than a few faults. So the heavy load has both kinds: four namespaces that keep everything and go slowly, and hot ones that keep 1,000 versions, whose every commit is still in a ledger.
Loss of old shards shows in the first kind, and loss of commits in both.

All figures are from 12 processes on five cores of one machine that was busy with other work.

| run | calls | read-back | judging | on disk | peak memory |
| --- | --- | --- | --- | --- | --- |
| 70 s at a pace of 1,500 a second, six faults | 97,773 | 5 s | 5 s of CPU, with reading the record | 6.5 MB | 0.4 GB |
| 100 s unpaced, 16 hot namespaces | 318,484 | 20 s | | 21 MB | 1.1 GB |
| 150 s unpaced, one hot namespace | 278,089 | 4 s | | | 0.8 GB |
| the second record, twenty times over | 6,369,680 | | 288 s of CPU, with reading it; 159 s in all | | 16.2 GB |

The last row shows the cost of many calls, but not of long histories. Two loops that grew with the square of a history were found by reading, and replaced.

## A check that came too early

Seed 48611 of a scripted run failed `collected` by 15,169 bytes. The namespace had been judged in the very look that first found no transaction, 9.5 s into a bound of 60, and the eight blocks were gone at the last audit.
The scripts now want two clear looks. That is still a guess at how long a pin takes to go, and ten thousand seeds would find it out. So other runs wait, within the same bound, for the figure that the model gives.
