# 167. Notaries while a replica moves

## The problem

Simulation seed 4000408, at 229cc02e: five nodes in three zones lost power while a group had four voters. One voter stayed off, and the group had no leader until it returned. That breaks P96.

In five nodes a group has two notaries, and one of them is every move's learner. [Entry 165](165-what-notaries-left-failing.md) dropped the learner from the set before it voted.
That leaves four nodes in three zones, which [cannot bear both a lost zone and a silent voter](123-where-notaries-may-lie.md). But the cluster has five, and those can.

## The options

| notaries of three voters and a learner | the other node's zone is lost | a power cut, and one voter stays off |
| --- | --- | --- |
| the learner and the other node | goes on | **waits** once the learner votes (seed 3002739) |
| the other node | **stops** | goes on |
| the other node and two voters | goes on | **waits** for either of those two (this seed) |
| all five (chosen) | goes on | goes on |

A note needs three of the five, and a restart three of the other four. For three voters those are just the nodes that two notaries ask for. The price is that voters sync notes too, while one is late during a move.
It is a plain set, so no rule and no model changed. To let a voter count its own notary would end the wait too, but is the mutant `trust-its-own-notary`.

That the seed passes with the change shows little: the root grows differently, and the cut then meets three voters. With the five named only by namespaces, it meets four again, and they elect a leader and end the move without the silent one.

## What an enumeration found

The guess was that this is a matter of five nodes. A test of every way to put five to seven nodes in three zones, where three outlast any zone, showed a second fault.
Voters in zones a, a and b cannot lose zone a, and zone c costs them no voter, so their notaries could all lie in c. Once a learner in c voted, the loss of c stopped the group.

| nodes | layouts where a restart waited | where a lost zone stopped the group | now |
| --- | --- | --- | --- |
| 5 | 54 | 18 | 0 |
| 6 | 72 | 108 | 0 |
| 7 | 72 | 168 | 0 |

So a group with a learner names a set that suits its voters both with it and without, and the promotion waits for that. Four voters also give up a set that was chosen while nodes were down, once a better one can be had.

## Still open

- Four voters on a cluster of four machines have no set that passes over each of them. Each commit is on three disks, so a rule could do without notaries there. It needs a model first.
- The choice does not know which voter will leave. From its removal to the next naming, a zone that only the three could bear may hold too many notaries.
- A promotion waits for its naming no longer than `--down-after`.
