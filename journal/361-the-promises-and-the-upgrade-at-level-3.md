# 361. The promises, and the upgrade, at level 3

An independent tester (a model) wrote none of the code that is checked here. It took the promises from the brief, [the guarantees](../docs/guarantees.md) and [the list](../lab/promise-check/promise-list.md).

## The record

300 clients sent puts, conditional and repeated writes, copies, transactions, snapshots, reads and listings to real processes, while nodes failed. A checker of its own, which is not in this repository, rebuilt each namespace's history from the acknowledged writes, and held every answer against it.
Each run had three namespaces, which kept 1, 50 and 2,000 versions. It had five cores of a machine that other tests overloaded. These are all the runs, and none was repeated.

| build | cluster | seed | calls | faults | verdict |
| --- | --- | --- | --- | --- | --- |
| 8e5fe27d | 5 nodes | 577524 | 382,783 | 19 in 128 s: kills, pauses, cuts, an old image, two crashes of all | held |
| 8e5fe27d | 3 nodes | 552194 | 382,738 | 17 in 97 s: mostly cuts and pauses, three kills | held |
| 120cca21, and 29045ee1 before a rebase | 5 nodes, each changing its build at every restart; then the finish, under load | 936385 | 423,669 | 17 in 92 s, with three crashes of all; 12 times a node went back | held, and no digests differed |
| 29045ee1 | 2 gateways, 5 meta nodes, 8 stores | 998544 | 316,538 | 18 in 115 s: a zone killed twice, two crashes of all, a raise, a store dead for good | held |
| 29045ee1 | 4 nodes with default timers and TLS; a namespace deleted and made again | 902843 | 255,493 | 10 in 85 s: cuts, kills, an empty disk, a crash of all | held |
| 9b6d4540 | 9 nodes in three zones | 252514 | 384,892 | 20 in 123 s: cuts, lossy links, two old images, an empty disk | held |

All but the fifth had short timers, so that repair and collection raced the load. The longest time without a commit was 23 s, in the fifth, across a crash of all and then of two nodes of four.
Right after its namespaces were made, the second run's `status` said `GROUP_NO_MAJORITY` with no fault. That is a breach of P45, which the checker does not judge. Another tester had met such a report from a new leader, and mended it before the third run. It did not show again.

| | promises |
| --- | --- |
| held against the answers | P1, P2, P5 to P7, P9, P12 to P18, P20 to P25, P27 to P29, P35, P36 and P38 |
| held at the end of each run but the fourth | P41 and P43 |
| raced, but not aimed at | P3, P8 and P11 |
| not reached | The rest. Above all: a loss of unsynced writes (P4), the 20 s of an outage's refusal (P34), rot (P42), full or hanging disks (P51), clocks (P52), the bounds and the hot namespace (P53 to P56), access keys, quotas, mirrors, recoveries, Python, and scale (R79, R80). |

So of the brief's promises, these runs do not show that an acknowledgement follows a sync, nor that admission refuses early at 10,000 commits a second. They held about 1,500.

## The upgrade, by hand

Each case began on the real older build, and was run at 8e5fe27d.

| case | what happened |
| --- | --- |
| One node; three, with no backup; an empty namespace | The finish took 0.5 s. |
| A node is down, and `ns rm` is pending | Refused, with nothing changed. It ended once the node was back, beside a drain. |
| A namespace loses two of its three disks | Refused until `ns recover --force`, and then it ended. |
| A keeper's folder of backups is full | It stayed `unknown` and named the backups, and ended in 0.5 s once there was room. `status` said `ok` meanwhile, since the store's own disk had room. |
| 120cca21's finish is killed before any node has saved the map | All five directories were refused, and unchanged to the byte. 120cca21 then finished. |
| It is killed as the first node saves the map | All five opened, and the finish to level 3 took 1.5 s. |
| A cluster that this build founded | The finish has nothing to do, and 120cca21 refuses its directories. |
| **The only keeper drains** | **The finish ended too early.** It is [mended](350-a-finish-that-proves-the-old-rules-unused.md#a-keeper-that-drains). |

A sealed namespace was not staged, beyond that pending removal.

**Does the finish prove that the old rules are unused?** For replicas and notaries, nothing was found against it. For backups, not quite: the two kinds that 350 lists remain. By the code, a recovery may read either, and the one beside a replica goes on from its old base if that replica moves away first.
So the next release may delete the old rules only if it refuses such a base, and has it sent anew.

## The tests that the upgrade's commits changed

| change | judgement |
| --- | --- |
| Two tests of growing an older single voter went. | Growing was still tested, but only on directories of this build. Both are back, from 120cca21. |
| The test of a second protection went. | Only tests of the state machine were left. It is back, through 120cca21's finish. |
| The test of the root's zones has two more stores. | As strict. It had run at level 0. From level 2 on, four machines in three zones get the same warning for another reason, which has its own test. |
| The test of a namespace's life may give `--force`. | Right. That refusal holds from level 2 on, and the test had run below it. It forces only after that very message, and checks the same history. |
| A mirror's answers may have more fields than 120cca21's. | As strict. Every field of the older answer must still be equal, whichever side is the older. |
