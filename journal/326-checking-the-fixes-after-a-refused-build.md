# 326. Checking the fixes after a refused build

All testers and readers named here are models that wrote none of the code that they checked. This is about the commits after daffa6cd.

## Tests that failed now and then

CI refused daffa6cd for [the drill of a stale replica](bug-stale-replica-drill-fails-now-and-then.md), whose outcome hung on where the root's voters fell.
So `test/` and `internal/node` were run over and over on busy cores, and in part with a build that puts every namespace on the root's voters. That showed two more:

- [The checker blamed a status for a later shard](bug-checker-blames-a-status-for-a-later-shard.md).
- `TestOneWayPartitionsCauseNoFlapping` allows a starved node to mark itself slow. But the founder's record gains its `fate_epoch` at its first change, which the comparison took for a change of fate.

Two rehearsals failed for certain causes: a finding of the linter, and a change to `status` that hid the advice of `node rm` beside notaries that answer and cannot save (ab863c71).
A third failed under the race detector in `TestManySmallWritesToATransactionLeaveSmallPublishesTheirRoom`: a shard of one of its 64 writes was not stored in time, in a run of 28 s that takes 2 s alone.
Its stores synced a disk that eight packages shared, beside its own package's heaviest tests. That cause is inferred, and the failure was not repeated. It now runs by itself, in memory, with the same writes and demands. Nobody else has checked that change, and the package's other tests still use that disk.

## What the testers found

Three testers of daffa6cd wrote 18 scripts. One held 525,935 requests against the promises, with no breach; three more of its runs were flagged and left out, two for level 1's deletions of absent paths, one for a load that was cut short. Not every line of those was traced.
Four testers of the fixes wrote 13 more, of which nine showed harm that a fix had done. These are told with another bug:

| find | entry |
| --- | --- |
| `two-long-old-disks-from-before-the-finish-lose-a-commit`, `one-death-at-the-finish-stops-every-group` | [two-disks-from-before-the-finish…](bug-two-disks-from-before-the-finish-lose-a-commit.md) |
| `newer-disks-back-and-no-service-on-four-machines` | [newer-disks-back-and-no-service](bug-newer-disks-back-and-no-service.md) |
| `keyed-transaction-that-syncs-is-not-replayed`, `keyed-job-that-met-a-conflict-is-not-replayed`, `keyed-job-with-two-excuses-is-not-replayed`, `key-of-txn-begin-is-dropped-before-the-finish` | [keyed-job-that-deletes-is-not-replayed](bug-keyed-job-that-deletes-is-not-replayed.md) |
| `last-releases-mirror-drops-keys-in-silence`, `mirror-of-an-unfinished-mirror-drops-keys-in-silence`, `last-release-cannot-be-mirrored` | [keyed-write-applies-again-in-a-mirror](bug-keyed-write-applies-again-in-a-mirror.md) |
| `emptying-a-folder-still-deletes-the-file-of-its-name` | [rm-of-a-folder…](bug-rm-of-a-folder-deletes-the-file-of-its-name.md) |
| `raised-again-still-publishes-half-a-file` | [failed-exit-stack…](bug-failed-exit-stack-publishes-half-a-file.md) |
| `zarr-2-reads-zeros-when-retries-end-early` | [zarr-2-reads-zeros-without-the-right](bug-zarr-2-reads-zeros-without-the-right.md) |

Three fixes were undone, and one narrowed, since each did more harm in plain use than its bug:
[strengthening old blocks](bug-finish-fills-the-cluster.md), [refusing a mirror below level 2](bug-keyed-write-applies-again-in-a-mirror.md), [strict patterns](bug-pattern-characters-still-match.md), and [the first key's wait](bug-old-gateway-takes-an-unheard-gateways-word.md).

## Simulation and mutants

Of 3,000 seeds from 53000001, at a09bd6d5, 2,999 passed and none broke a promise. Seed 53002659 proved too little: one namespace made a single version, since its group waited about 20 s beside an old disk, for which `extend` adds no round. Sixteen waits for `node rm` were counted as unexplained, before 390c8e6e.
At daffa6cd, 157 of 160 mutants were caught. At 96eb50e9 the other three were, and so were eight new or changed ones; the rest did not run again.

## Leads

[Journal 327](327-checking-the-last-fixes.md) has those that are still not followed. Most of the others have entries of their own.

- Seed 3000700108 of the disaster drill lost a snapshot after forced recoveries beside cut-off replicas. It looks like `recover-beside-running`; that is not proved.
- `rm(fs.glob("model/**"))`, `rm("model/**/**")` and `rm(fs.find("old/"))` delete a file that has the folder's name. simplecache's `open` or `pipe` of `old/` replaces it.
- A mirror of a mirror that lacks keys says nothing of that.
- Over s3fs, `exists` of an all-digit name in an absent bucket raises `HTTPClientError`.
- Past retention, the repeat of a keyed `mv -r` or `fs.mv` is `not_found`.
- `status` never says that an old disk went on, and for a moment said `ok` while the audit found its shards absent. Only the node's log says the first. The second lasts until the namespaces have checked that store, as after any crash.
- After a restart of every node, a store that is back empty at a new address left the root waiting, once.
- A key with over 16 namespaces on a node may take every read worker. `longestHoldMs` may starve a large commit behind busy stores.

## Not checked at 57c086af

The fixes to verdicts (10d24ba4) and to a mirror's place (1e8d85f1) were only read. No tester has had 9f684bbd, ab863c71, da3849d1, e75dc85f, 8af2881a or 85c15285.
10d24ba4, 515647e9, b23ffdbb and da3849d1 changed no model. A reader has checked the changed tests up to 992bc64a, and none after.
