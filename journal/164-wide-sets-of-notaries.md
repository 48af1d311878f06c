# 164. Wide sets of notaries, and a clock that stops

> **Superseded** in part by [strict sets](bug-old-voter-old-notary.md), which hold every commit. Wide sets are no longer chosen.

## The problem

The promise check's seed 9104 cut five nodes from seven, and groups stopped on both sides ([entry 125](125-machines-that-stay-dead.md)). One side had most voters, and the other most of five notaries.
Format 4.10 served on the voters' side. A transaction expired meanwhile, which broke P78.

## The limit

Let voters A and B commit behind a cut, with the nodes S. Then let B come back old, and A and S fall silent. What the rest see is a power cut that A and S did not survive.
So for each S, **either that side cannot commit or that restart must wait**. No rule escapes this, and new notaries appointed by the root or by the voters are just another S.

What is left to choose is which restarts must go on. The promise check asks for any three nodes, or a zone and one more. The best rule lets every larger side commit, and five notaries drawn from nine were far from it:
they bore most losses of four nodes, which nobody had asked for, and paid with a third of all sides of seven.

## The options

Twelve nodes in four zones, and a group that has two of its three voters. Each figure is the share of all such cases that go on, by enumeration.

| notaries | commits on a side of 4; 5; 6; 7 | in half of a large cluster | restarts without 3 nodes; a zone and one; any 4 |
| --- | --- | --- | --- |
| 3 of 5, as before | 0; 12; 36; 64% | 50% | 100; 100; 88% |
| 2 of 4, one in each zone | 17; 40; 64; 83% | 69% | **83; 57**; 60% |
| 4 of 8 | 0; 0; 56; 100% | 64% | 100; 100; 100% |
| 3 of 9 | 0; 100; 100; 100% | 91% | 100; **0**; 0% |
| voters and nine others, by count and by zone (chosen) | 0; 82; 100; 100% | 88% | 100; 100; 10% |

The first row is for a lost zone with one of the five; it bears less where the zone has two. The chosen rule is the limit itself: take away the old disk, and what is left must be more than a loss that a restart bears.
The voters are in the set so that their zones count, and so that four of five voters need fewer others than three do. With five voters, every side of seven commits, and 64% of the sides of six.
`model/quorum.pml` holds in 1.6 and 7.7 million states, for one old disk and two, and breaks without each clause. `notary.pml` needed no change, since it only asks that the two quorums meet.

**What it costs.** A power cut that leaves four of a set's twelve dead, across zones, now mostly waits. That is beyond a 6+3 stripe too. If a tenth of a large cluster stays dead, 1.2% of groups wait where 0.2% did (with 0.5% dead, one in ten million),
beside the 2.8% that lack a majority; but next to none stop while they run, where 0.2% did. A note goes first to the five that answered the last one soonest, so it takes no more calls than before, and to all at the next tick.

Set aside: a fall-back to a majority of the whole cluster. It would let the larger side go on at any size, but every pass over a voter would have to ask half of 400 nodes, under a membership that the group's log does not have.

## The transaction

Small sides still stop, so P78 would have failed again, only less often. An outage now takes no logged time: a replica stops its clock once it has had no leader, or no word from its notaries, for 2 s.
Entry 125 feared that this changes rule 7. It does not: the rule forbids only a stretch that is longer than the real one, and a restart always lost time. An ordinary election still loses none.
The first idea was that a new leader puts off the endings. That does nothing, since each use of a transaction checks its age too.

## A notary that cannot write

Entry 127 thought that this needs a mark in the map. But only leaders choose notaries, so each node tries those of the groups that it leads: within 5 s of any call to a notary, and else every ten minutes.
One that answers that it cannot save is left out until it can. A new leader may name it again, and finds out in the same way.
