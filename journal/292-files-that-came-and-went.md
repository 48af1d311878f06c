# 292. A branch of an old snapshot, and files that came and went

## The problem

The promise check found it ([282](282-the-promises-after-slow-nodes.md)). A snapshot kept version 30, `d/a` was created at 42 and deleted at 44, and both expired. A branch then began at 30, wrote `d/a`, and merged.
Expiry kept a deletion only for a transaction that was open already.

f68191e has the same rule, and its manual promised the opposite: a path is contested "if another commit has changed it since the transaction's base", and a branch may begin "at any version that is kept".
Only [entry 84](84-conflicts-and-branches.md) and an allowance in the model said otherwise. So the promise stays, and the allowance is gone.

## Options

Only the last was built.

| option | why not |
| --- | --- |
| Go by the files of base and head alone | It narrows P25. A deletion is a decision: a branch that brings a withdrawn file back should hear of it. |
| Refuse a branch behind retention, or make every new path in one a conflict | To add files to a cited snapshot is the manual's own example. |
| Keep every deletion since the oldest snapshot | Snapshots stay for years. Scratch files would fill the meta disks, and nothing but removing a cited snapshot would free them. |
| A fixed table of versions, by the hash of the path | Churn in `tmp/` fills it, and then every path is in doubt. It cannot answer for a folder. |
| List the new tombstones among the kept files | No new table. But a diff between snapshots reads that list, and beyond 50,000 rows walks both trees. |
| **Tombstones up to a bound, with an index of their own; then folders; then one number** | Chosen. |

The tombstones are those that the check of a commit already knew. So paths, emptied folders and Zarr's guards became exact with no change to it.
After 100,000 come 2,000 rows for a file's own folder, then 2,000 for topmost folders, and then a version in the header. The index is by version, so removing the oldest snapshot frees just what it alone needed.

## Where it cannot be known

Level 0 noted nothing, so the upgrade sets that version to the oldest retained one. A branch that was open then may have kept every deletion, but no row says whether it began in time. It is doubted too.

A doubt is a conflict, with three rules that keep it cheap:

- Only a path that neither side has can be doubted, so a branch that overwrites and deletes files merges as before.
- It is reported only if there is no true conflict. So `ours` with `--if-head` overrides nothing else.
- A choice of side passes it where both answers give the same tree. `theirs` on a new file does not: it would have to guess whether to drop the file.

Zarr's metadata that came and went in forgotten versions is not doubted. Every written path would be, with no way to answer it, and no chunk rests on metadata that neither side has.

## Cost

A commit pays nothing. A transaction's check pays one test of a flag for each new path, and a branch behind retention two look-ups.
Expiry writes two small rows in place of the dead file's, only for a file that was created after the oldest pin, and so never in a namespace without one. This was counted, and not timed.

## A wrong guess

The first test of the bound found no doubt where it expected one. An earlier branch of the test was still open, and its pin had kept every deletion, as it should.
