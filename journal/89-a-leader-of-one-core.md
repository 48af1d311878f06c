# A leader of one core, and large blocks beside small ones

**The problem.** `slice.json` missed at load 2, and `staging.json` gave its neighbours a p99 of 200 ms. We timed each step in every node, second by second, with a patch that was not kept.
The late seconds were nearly all those in which one machine on the way was over 70% busy. The host then also took 10 to 25% of it, so a small burst became a stall. Under `slice.json` that machine was a leader,
whose process used 30% of the core and whose network another 30. Under `staging.json` it was whichever gateway had an upload.

All runs are on virtual machines, 60 s each unless said. **They grew slower within the hour**: the same code's median went from 18 ms to 27. So only runs that took turns compare.

## Fewer messages for the leader

Single runs at load 2, with every role on each of 24 machines, in the quick half hour. "Late" is the share of `small` over 50 ms, on two sets of machines.

| | late, % | messages | a fresh read's median, ms |
| --- | --- | --- | --- |
| as it was | 3.9; 2.2 | 6.5 | 12 |
| all reads wait for the link's next write | 2.3 | 6.2 | 19 |
| a beat of 12 ms | 2.6; 1.1 | 5.3 | 12 |
| both | 0.9 | | |
| both, and four processors instead of two | 1.2; 0.6, which held | 4.8 | 21 |

We kept both (d4dc4f7), and two processors. The trial's rule, that a read waits whenever the link was lately written to, would have held a job that reads and writes in turn to one of each in a beat.
Now a read waits only while a batch for its home is sure to come, and a read at a version never does. Then old and new took turns, four times on each set, in the slow half hour:

| | late, % | p99, ms | messages | syncs | CPU a commit | a fresh read's median |
| --- | --- | --- | --- | --- | --- | --- |
| 258f065 | 5.9, 10.8, 12.3, 13.2, 13.4, 20.1, 22.7, 24.1 | 90 to 281; median 208 | 6.2 | 1.7 | 1,554 µs | 18 ms |
| d4dc4f7 | 2.7, 2.8, 3.2, 5.4, 5.9, 7.0, 9.8, 13.2 | 66 to 234; median 102 | 4.9 | 1.3 | 1,427 µs | 23 ms |

So the tail is halved, and **the load still does not hold** on slow machines. `hot.json`, whose gateways have one core, gained too: 1.3 to 1.9% were late in four runs, against 2.1 to 7.9% in turn with them.

A beat that follows the delay stayed on paper. A namespace without a leader would lengthen it for its neighbours, and distant sites would pay for nothing. So did sending to one follower at once and to the other
later: it saves a leader a twentieth of its core, and gives up the quicker of two answers.

## A pace for large blocks

A gateway of one core took a 64 MiB block in and sent it out in under two seconds, and its small publishes waited behind it.

| `staging.json` | the neighbours' p99, ms | late, % | an upload's median, s |
| --- | --- | --- | --- |
| as it was, single runs | 217 | 5.5 | |
| 40 MiB/s for each upload | 87 | 5.6 | 4.4 |
| 24 MiB/s, and the longer beat | 62 | 2.3 | 7.0 |
| 258f065, three runs | 233, 254, 234 | 9.4, 18.6, 9.8 | 1.8 |
| d4dc4f7, in turn with those | 68, 78, 90 | 4.0, 7.8, 9.6 | 6.9 |

What is left is mostly two uploads on one gateway. One pace for all of a gateway's uploads would mend that, but four blocks would then take so long that their stores would seem to lag. Even one pace for an upload
of many blocks would, so each block has its own. The price is that an upload through a small, busy gateway takes four times as long.

## Replicas of one core under `hot.json`

Nothing that we tried keeps up on slow machines. The leader's process takes half of its core and the network a quarter. Of the process, applying is 57%, writing back 8, compactions 6, and re-coding's surveys 4.

| | commits a second | p99, ms |
| --- | --- | --- |
| quick half hour: seven gateways instead of eleven | 10,157 | 1,801 |
| and a beat of 12 ms | 10,269 | 355 |
| eleven gateways, and a beat of 16 ms | 10,205 | 992 |
| and four processors | 9,335 | 5,673 |
| slow half hour: 258f065 | 8,465, 8,748, 8,570 | 8,544 to 10,346 |
| d4dc4f7, in turn with those | 9,829, 8,461, 8,832 | 2,363 to 10,306 |
| the bare model, just afterwards | 10,008 | 67 |

Messages are no longer the limit there. What would help is to apply less: a commit still writes ten rows, and its re-coding three more.

## A wrong guess

We had blamed Go's collector for the leader's worst seconds. It has only about 100,000 objects to mark, which takes 15 to 40 ms, and was in four of the ten worst seconds of a run. The host took an eighth or more of some machine in five.
