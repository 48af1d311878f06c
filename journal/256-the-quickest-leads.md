# 256. The quickest node of a home leads

## The problem

Machines that look alike have differed by a factor of two. The planner went by cores alone, and a leader has more to do than its followers. A node that is half as quick does not [limp](255-a-node-that-limps.md).

## The choice

| measure | |
| --- | --- |
| A fixed loop, timed now and then | It sees the clock rate, but applying is bound by the memory. On paper only. |
| The mean time of an entry | A leader's applier is interrupted more: by the clock it has taken twice its CPU ([63](63-tails-on-small-machines.md)). The lead would go round and round. On paper only. |
| **The geometric mean** | All three nodes apply the same entries, and a few long ones count for little. It costs a logarithm for each entry. |

On 12 equal nodes, with twice the load that they carry, the three of a home were within 9% of each other in every span of 5 s, at 28 to 45 µs an entry. Leading did not show.

A node marks itself as outpaced if it took 1.5 times as long as a peer in two spans running, at the same rate of entries, and at least 100 a second. The planner then prefers another, after cores, and hands over gently.
The mark lasts 160 s, and twice as long each time that it returns. So if leading does slow a node that much, as it might where two threads share a core, the lead moves ever more seldom.

**The gain has not been measured**, since one machine has no unequal cores.
