# 216. A nearly full cluster refuses its largest users first

With no quotas set, one lab could fill the disks and stop all others.

| option | verdict |
| --- | --- |
| The root gathers each namespace's size, and marks the largest in the map | Not built. It needs a report, a replicated field and a threshold, and stops while the root is down. |
| An even share of the disks | Not built. It refuses a large lab in a cluster that is nearly empty. |
| A namespace may hold fifteen bytes for each that is free | Chosen. The order of refusals is that of the sizes, and nobody has to know it. |

The gateway has both numbers already: free bytes are in the map, and a namespace's size comes with each renewal of its lease. The check before each upload had 0.11% of the servers' time in a profile of the main job.

The factor sets what is left for others. A lone namespace stops at 94% of the disks. One that has a tenth of them stops when 0.7% are free, which of 3 PB is 20 TB.
A quota exempts its namespace, so an owner may no longer give one at creation.

## The trash

Deleted shards rest for an hour unless a disk is pressed, which was at under 4 GiB free. A namespace that is refused long before that would have deleted files and stayed `full` for the hour.
So a store also empties its trash once its disk has fourteen used bytes for each that is free. On a shared disk, others' files count too.

The first version counted the store's own segments instead. That leaves out large shards, which are files, so it did nothing. Its test passed all the same, on a disk so small that it was pressed anyway. A mutant that survived showed that.
The first rule also subtracted a whole upload from the free room in advance. That would refuse one which fits once the trash has gone, with nothing to make it go. Each pack is now checked as it comes.

## What it does not do

Stores report their room only when it has changed by an eighth, and after a rest. Disks of a few gigabytes can fill between two reports.
Nodes that share a disk, as under `varve dev`, each count all of its room. And room in one zone counts although no stripe could use it alone. In each case the refusal comes late, and at worst for all at once, as before.
