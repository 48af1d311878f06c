# Cells: few peers, and warm ones

**The problem.** Ten shuffles over all stores give each store about 80 partners, but every gateway, leader and re-coding store still talks to all 400. Above 256 machines, a path that has been silent
for half a minute can take seconds. This was read from the code and from measurements of bare machines: Varve had not run at that size. [The design](../docs/design/storage.md#cells).

**What a cell is tied to.** Only the last was built.

| | for | against |
| --- | --- | --- |
| the namespace | its blocks never scatter | a home of ten namespaces has up to ten cells, so its gateways talk to all stores, and a beat takes ten times the messages |
| the gateway | fewest links for writes | every namespace lies in the cells of all gateways that it has ever had, so reads and upkeep go everywhere |
| the home | one message a store for each beat | a namespace that moves leaves its old blocks in another cell. On paper, Tidewater's load moves 25 to 31 of 200 |

**Computed or recorded.** Cells that follow from the list of nodes need no state. But to be stable they must count every store that there has ever been, so a cluster of 24 that had replaced its
hardware twice would split into cells too small for a stripe. A number in the node's record costs one field.

**The chance of loss**, with 400 stores in four zones, which make 11 cells (`go test -v -run FourLosses ./internal/metadata/cluster`):

| | one set of shuffles | cells |
| --- | --- | --- |
| copysets of 6+3 | 450 | 530 |
| four losses destroy some stripe | 0.005% | 0.0058% |
| the same, once each copyset has used its substitutes | under 0.011% | 0.0098% |
| the same, after a tenth of the stores were repaired | not measured | 0.020% |
| the same, if repairs went on for ever | towards 100% | under 0.09%, the chance that all four are of one cell |
| three losses destroy some pack of three copies | not measured | 0.013%, in 1,389 sets |
| a store's partners in stripes: least, median, most | up to 80 | 25, 34, 38 |
| and in copies | up to 20 | 11, 15, 22 |

The price is repair: a lost store has at most 38 helpers.

**Planning.** The first planner had thresholds: widen a home whose cell is above 1.3 of the mean strain, and narrow while the rest stay below 1.15. With two namespaces, the first home then kept all 11 cells, since
the five that it shared were too strained for it to give any up. It now lowers one sum, of the squares of the strains and a price for each cell, which also shows that it ends.
Heavy homes pay a capped price. A cap of 0.2 kept the stores of 200 idle namespaces within 0.89 and 1.08 of the mean, with up to three cells a home; 0.5 gives 0.77 to 1.28 with up to two, and was chosen, since few peers are the point.

**A wrong guess.** Closing cells at three quarters of the median was expected to keep all within a factor of two. One huge namespace among 20 idle ones left one cell empty while another was half full,
because the idle homes had crowded into the empty one. What holds, up to 95% full, is that no store has less than half of the mean free space.
