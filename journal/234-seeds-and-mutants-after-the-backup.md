# 234. Seeds and mutants after the backup

**Problem.** Consensus, the gate and collection have changed (journal 185 and up). So the code had to pass 3,000 new seeds, and the checks had to catch every mutant still.

## Seeds

| commit | first seed | seeds | failed |
| --- | --- | --- | --- |
| 145b3712 | 7100000 | 2,800 | 0 |
| 145b3712 | 3000700000, which take all of a namespace's replicas | 200, with 228 recoveries from a backup and 31,382 snapshots | 0, but see below |
| 338c876e | 7102800 | 100 | 0 |

## A loss that the check excuses

The 200 seeds counted six "losses for want of a keeper". `lab/disaster` lets a namespace break the backup's promise if any of its recoveries has named a silent candidate.
Without that excuse, 3 of 70 further seeds failed at 432bd646: 3000700215, 3000700240 and 3000700261. They lost commits that were acknowledged 2.3 to 3.1 s before the disaster.
In each, three of seven nodes were taken away. Among them were a namespace's majority, and a store that the recovery named as silent.

With no survivor such a recovery was refused until it was forced. With one it went on, and named the silent store afterwards. A test lost an acknowledged snapshot so, although the backup was current.

| option | |
| --- | --- |
| Refuse unless the notaries prove that nothing is lost | On paper only. That proof comes only after the heir is chosen. |
| **Refuse whenever one of the six candidates is silent** | Chosen. It also stops some recoveries that would lose nothing, and those then take `--force`. |

`TestARecoveryFromASurvivorWaitsForASilentKeeper` now gets the snapshot back. The simulated operator forces a recovery only if all the stores that it names are victims, so the excuse remains for losses that an operator has accepted.
That excuse covers the namespace for the rest of its run, and not just that era. A keeper that answers from an emptied or old disk, or is no longer a candidate, causes no refusal: that is open, as `keeper-gone-too`.
Two tests of a second recovery, in which a store is gone for good, now give `--force` too.

Sixty seeds of the harsh disasters, from 2000800000, then showed that the operator did not know either refusal. Three failed so. It now takes the guide's step for a survivor that waits on an old disk, as it did for `damaged`, and forces a recovery whose last replica has gone with such a disk.

`TestANamespaceWithNoReplicaLeft…` failed in 2 of 44 runs. A snapshot waits for one keeper, so the keeper that was meant to have an older backup could be stopped before it had any. The test now waits for that.

## Mutants

All 89 of 145b3712 were caught, 69 by their tests and 20 by seeds. So was `do-without-keepers-beside-a-full-one`, at 432bd646.
The machine was crowded, so they ran in several parts, and no one `make mutants` ran to its end.

| the latest catches | seed |
| --- | --- |
| `skip-the-incarnation-check` | 116, and next 142. Journal 39 had 6 of 100. |
| `swap-without-comparing` | 86 |
| `receipt-before-sync` | 45 |
| `skip-the-lease-check` | 35 |

Two were run with `make simulate OVERLAY=`, and their breaches compared with their signs by hand. The true code passes both seeds.

- `name-shards-by-hash` loses packs at seed 1. With a third of a core, each of its first seven seeds had outlasted the hunt's two minutes, which go by the wall clock.
- `slices-go-early` fails the audit at seed 11. It had failed the seeds before that too, but by no sign of its own: in seed 2 the replicas stopped, since a pack "loses more than it had".
