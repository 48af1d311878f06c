# 62. Admission: a window that follows delay

## The problem

Every queue had a bound in count, and none in time. With four nodes on one core and 900 jobs in one namespace, a neighbour's commit took 135 to 190 ms at the median, and nothing was ever refused.
Separately, 52 connections that announced large files and sent a byte each held all of a namespace's staging, and some twenty large uploads all of a gateway's intake.
[admission](../docs/design/commit.md#admission) says what was built.

## Five tries at one rule

All scale a window, for each key and namespace, towards a mean delay of 30 ms.

| | it opens when | what does not fit | result |
| --- | --- | --- | --- |
| 9002a1a | the mean is over 60 ms for 400 ms; at least 16 in flight | is refused | **Collapsed.** On 24 one-core machines `slice.json --load 2` went from a median of 16 ms to 5 s, at 2,883 of 3,744 a second. |
| f19a02f | the *least* delay is over 90 ms for 500 ms; at least 48 | waits; is refused behind 128 | **Starved jobs.** 149 operations were refused for their whole 15 s, out of only 3,360 refusals. |
| 2a02854 | the same | waits; refusals are drawn by lot | None starved. But it **seldom opened**: gateways sat with 500 in flight and a mean of 200 ms, since some commit in each round took under 90. The few that did open lost their share to the rest. |
| 3c49ff2 | the mean is over 90 ms in five more rounds than not | the same | Windows open on every busy gateway, and the mean is 20 to 50 ms. But on a loaded machine they also opened after the hot leader was killed at `--load 1`, in two runs of six, and commits fell to 4,000 a second for 5 s in one and stayed behind in the other. |
| now | the same, over 120 ms | the same | The 800 jobs of `hot.json` cannot make that mean at more than 6,700 commits a second, and its 2,400 at `--load 3` do at less than 20,000. |

The first guess was that a window which holds the delay at the target also keeps the servers busy. It does not where a commit takes about the target with no queue at all: the window
shrinks to its floor, carries less than is offered, and the backlog keeps it shut. `ASlowFlowThatFallsBehindCatchesUp` shows that in simulated time (392 of 1,000 a second under the first rule).
The floor is the trade-off. In that model, before a server of 1,500 a second, a neighbour's p99 was 39 ms with a floor of 16, 44 with 48, and 58 with 64.

The second guess was that a job which comes back finds a place as often as any. But each answer frees a place that the same job's next request takes at once.

## What it costs

At 3c49ff2, `hot.json --load 3` with readers, 12 nodes on four cores of a machine that other work kept at a load of 50 to 150. Runs of 20 s. No run had an election. The noise is large, and even `--load 0.7` did not hold there.

| | commits a second | fresh reads, p50 | p99 | neighbours, p50 | p99 | a refusal, p50 |
| --- | --- | --- | --- | --- | --- | --- |
| no windows | 10,198; 8,844 | 139; 86 | 855; 364 | 53; 145 | 483; 1,068 | |
| 30 ms | 6,241; 7,703; 6,769 | 15; 18; 18 | 234; 337; 195 | 28; 24; 39 | 683; 339; 854 | 1.5 ms |
| 45 ms | 5,279; 6,746 | 21; 26 | 971; 415 | 68; 54 | 1,320; 482 | 1.5 ms |

So short queues cost about a quarter of the saturated rate here: batches are smaller, and a stall of the machine cannot be made up. Whether 90% of the best rate that *holds* still commits,
and what the tails are, has to be measured on separate machines.

`staging.json --load 0.2`, with the cap lowered to 1 GiB and five times the abandoned uploads, held: staging stayed at 929 to 942 MiB, the hot group's p99 was 28 ms and its neighbours' 19,
none of their attempts was refused, and a refused upload took 5.9 ms.

## Set aside, on paper

- **Never shrinking a window that has lost a tenth of its rate.** A gateway's rate also falls when a namespace is given more gateways, which is just what happens in a surge.
- **Ending the youngest transaction when an older one needs room.** Its writes were acknowledged. It is told `full`, and its job decides.
- **Dropping every upload that stalls.** A pipe may pause and cannot be read again. A stalled upload gives back its staging room, which harms nobody, and is dropped only for memory that is wanted.
- **Taking back a reservation from the shared lease.** Its budget only grows, and one refused upload retired it for all small publishes. Large uploads already paid a round for their budget, so now that round opens a lease of their own.

## Seen to fail

The scenario fails with refusals turned off, the test of stalled uploads with that rule off, and the tests of small publishes' room and memory with those shares removed.
The test of memory passed its first such trial, since one small publish fitted into what the large ones left over. It now holds forty.
