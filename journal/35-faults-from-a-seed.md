# Faults from a seed

Until now every fault in a test was one that somebody had thought of, in the order that they had thought of. We wanted faults that meet by chance, on real
processes and in the simulation alike, with no root and no switch in the shipped binary. [faults](../lab/faults/README.md) says what was built.

## Choices

**Where faults enter.** Packet filters and device mappers need root, and a proxy for each pair of nodes would have served only real processes; both were
considered only on paper. Instead each node is `node.Run` with a wrapped file system and wrapped connections, and the simulation uses the same wrappers.
A wrapper acts only on what its end writes, so a cut can go one way. A node dials from a loopback address of its own, which tells the other end whose link its replies take.
The price is that the binary under test is not the shipped one, though all of it below `main` is, and that a process cannot lose power.

**A cut holds bytes, and does not drop them.** They arrive when it ends, as with TCP. That is what brings a commit to its group after its lease has ended.

**Losses are rationed**, so that any loss is Varve's: one node's replicas, and the shards that every pack can spare, between two healings. That makes "healed" the
most delicate word in the schedule. We took it to mean "whole, and every rotten node has been scrubbed twice". Two of the bugs below are rot that no scrub looked for.

**Chance alone was too weak.** We laid deliberate bugs over the source, and ran the simulation:

| bug | the first schedule, 16 seeds | with commits of the faults' own, and kept to the faults aimed at it, 8 seeds |
| --- | --- | --- |
| the log acknowledges before its sync | 0 caught | 7 |
| the gate skips the lease | 0 | 8, all by a replica's panic and not by the record |
| the gate skips the incarnation | 0 | 0 |

At 15 calls a second a loss of power seldom follows an acknowledgement closely. So a fault now makes a recorded commit at the moment that it needs one. The two columns differ
in two ways, so they do not say how much that alone gave. The first schedule also probed too seldom: 8 of its first 12 runs had no probe at all. Now a third of the rounds on a whole cluster are one fault that probes.

## The runs

All were on 12 cores of a machine whose load average was mostly over 100. Three runs of 12 nodes took 10.3 cores together. A run of 2.5 minutes has about 35 faults and
110,000 calls, and we saw up to 1.3 GB of disk in one.

| runs | passed | the others |
| --- | --- | --- |
| seeds 1 to 3, 1 minute | 0 of 3 | a false alarm of the checker's |
| seeds 1 to 12, 2 minutes | 12 of 12 | |
| seeds 101 to 109, only disks | 7 of 9 | 103 and 109: the schedule's mistake. A node refused a disk that failed within 0.3 s of its start |
| seeds 13 to 24 | 11 of 12 | 22: the schedule's mistake. It called the cluster healed 0.9 s after a store's syncs had failed, before `status` showed it |
| seeds 25 to 30 | 5 of 6 | 26: Pebble's options, below |
| seeds 31 and 32, 2 minutes, after all the fixes below | 2 of 2 | |
| seeds 201 to 203, 7 nodes, under the race detector | 1 of 3 | slow listings, below. No race was reported. We stopped a fourth |
| 300 simulated seeds, kept to rot, disks and members | 294 | 50035 and 50146: the identity. 50049: a first start. 50056: two dead nodes. 50107: a slow voter. 50019: inconclusive |
| 240 of those again, after the fixes for the first four | 240 | |

No run gave a wrong answer or lost an acknowledged commit.

## What they found

- **Rot in a running node's identity lay hidden** until its next start, which then cost the whole disk, perhaps just when all other nodes had crashed too. The node now
  checks both copies as often as it scrubs its tables (aceb7d0, `TestARunningNodeMendsItsIdentityBeforeAStartNeedsIt`).
- **So did rot in Pebble's note of its options,** which has no checksum. One bit there cost a node all its replicas at its next start. The note is now removed before the tables
  open (a4003b6, `TestRotInPebblesNoteOfItsOptionsCostsNoRow`).
- **A node whose first start was cut short ended at every start** if its half-made tables were damaged, since only one that had run set damage aside
  (aceb7d0, `TestANodeWhoseFirstStartWasCutShortSetsDamagedTablesAside`).
- **Two dead nodes kept each other from being removed,** when different groups waited for them. We had the operator give `--force`, then changed `node rm` instead (114386f), and then took
  that back: a review showed that it could give up a pack's last copy unasked. So the refusal stays, and the operator gives `--force`.

Two are **not fixed**. Both cost time and no answer.

- **A voter with a backlog in its log cannot take part in an election.** In seed 50107 at d8178f4 a disk hung for 1.2 s, and that node's log then stayed 4 to 5 s behind for 35 s, with a
  log of 256 KiB and syncs of 8 ms. Its votes waited behind another group's entries, and a candidate gives up after a second. With the leader cut off, the group elected no one for 26 s.
  We do not know why the backlog did not drain. The seed passes on later code, but takes another course there, so that says nothing.
- **Under the race detector, namespaces with many dead files were said to have no leader,** for 25 s and for 90 s, with no fault in force. We guess that a listing outlasts its
  attempt, is sent again, and that the abandoned ones still run. That was not verified.
