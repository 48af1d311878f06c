# 180. A survivor that may be old

**Problem.** [Entry 170](170-eras.md) rests on one sentence: whatever a majority commits without the survivor is noted first. But a sound group calls no notary.
So if the survivor acknowledged a commit, and its disk then went back, nobody knows of it. `ns recover` said "lost: nothing that was acknowledged" after five commits were lost, which breaks P140.
It also kept an entry that a later leader may have replaced with every voter's consent, and so could give a version twice. The model had no old disk, and nor had the disaster runs. Reading found it, and two staged tests showed it.

A replica that an earlier recovery did without is in the same case: it and its notaries have missed a whole era.

## Options

| option | result |
| --- | --- |
| Ask the survivor's watchers | Their counter lags by a second, so it is no proof. |
| Have every new leader note its term | It would save the tail, but not the report, and a sound group would call notaries. |
| Keep the tail, and only soften the report | A version could still get two meanings, which is worse than a loss that is owned up to. |
| Doubt a replica that has not finished its recovery since its start, or was not listed when the era ended | Chosen. It needs no field and no message. |

The price: such a survivor gives up the entries that it did not know to be committed. It saves its commit index at each tick, so those are at most the last tick's.
`model/era.pml` now has the old disk. It holds in 300,822 states, and breaks both promises without the doubt.

## A root with nobody outside it

Most of the nodes outside the root must answer, so that two sides of a cut cannot both recover. With three or five nodes there are none, and that was taken for a yes.
Two lone nodes then took the same era, and so the same version numbers. Such a cluster now needs `--force`.

## Harsher disasters

From seed 2000000000 two operators recover at once, and a survivor that restarts does so on an image from up to half a second before. Six of the first 40 failed, all alike:
a watcher knew the image to be old, so the node waited to join as a new disk, and `ns recover` advised deleting the namespace. An old disk that was not noticed could be recovered from, and one that was could not.
The counter is only an alarm, and a node without its ledger begins a new one. That is now a step of the drill, the refusal names it, and the runs' operator takes it. The same 40 then passed.
It is not automatic, because the right disk may still turn up.

Of 90 more seeds one failed: 2000000096 gave version 15 twice, with no recovery of that namespace. The root's majority had been emptied and its two survivors put back by 0.2 s, unseen, and those were all three disks of a namespace.
That is the first of [the limits on old disks](../docs/guarantees.md#the-price-of-losing-nothing): what is left looks just like one emptied disk. The runs no longer draw that one combination.

The judge had been eased twice. Once a file was lost it allowed any number of absent shards; now the lost files must account for their number. A root that waited excused any failure; now only after a survivor's restart, and never when the root's own majority was taken.
