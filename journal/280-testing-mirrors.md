# 280. Testing mirrors, upgrades and the latest gains

The work since 3dcccea4 was read against its promises by a tester who wrote none of it. Every find was in mirrors. No version or snapshot ever came wrong or in part.

## What found things

The mirror's tests compared what both sides *show*. So a throw-away test made random histories of 70 steps, with moves, rollbacks, markers, branches, expiry and killed runs, and then also compared what both sides *do*: it merged every branch on each.

| of 90 histories | differ |
| --- | --- |
| at first | 27: 26 in a merge, and one in a path's log |
| with the first fix below | 7: 6 in a merge, and the same log |

All seven have expired versions. They fit a file that came and went in those, which the source remembers and a mirror is not told of. They were not traced one by one.

## Mended

| find | shown by | fix |
| --- | --- | --- |
| **A mirrored branch lost its merge's rules.** `mv raw final` in a branch, another write to `final`, and `merge --on-conflict theirs`: the source refuses, and the mirror deleted `raw` and left it nowhere (P74). Conditions, emptied folders and Zarr's guards went too. | real processes | A branch's feed has its intents and claims, and not its difference from its base. |
| **A repeat called a finished mirror whole though the source had a new or changed branch.** That is the check that one makes before destroying the source. | real processes | It compares the branches too. |
| A repeat did not wait for the finish to be backed up. A stalled backup makes the finish `unknown`, so the repeat is the usual case there. | reading | The listing by which it compares snapshots waits as the finish does. |
| A branch that was made anew between its listing and its reading came with the old base, and so with others' commits as its own changes. | reading | The feed wants the base. An earlier release is asked for its list again. |
| A snapshot that is named like a day was shown, and removed, without waiting for the backup (P162). | reading | It waits. |
| An unfinished mirror's recovery makes no version. After `mirror rm`, its name's next owner could give the lost numbers again. | reading | That begins in a new era. |
| A deletion of no known version could be listed under a number within a gap, and so be in no feed. | reading | It goes under the first version after the gap. |
| Under a longer name, a mirror could get a snapshot that `snapshot rm` refused to name. | real processes | That name is refused. |
| `ns recover` of an unfinished mirror said that the files of version 7 "are now version 8". That is the source's next commit. | real processes | It names no version. |
| The audit had come to pass any gap that lay ahead of the head, a recovery's too. | reading | Only that at a mirror's end may. |

The audit's other change is as strict as before: it holds only while a namespace is a mirror, and none is finished during a fold. So is the mutant `give-a-lost-version-again`, which is still caught.

## Tried, with no find

| on real processes | result |
| --- | --- |
| 5 nodes to 7, with three writers and 40 versions kept. Two runs at once, killed 14 times. 20 times a node was killed, paused or cut off from callers, at last during a drain of large shards. | 749 versions and 40,047 files. The logs and all 14 citations are equal, and both audits clean. |
| An unfinished mirror loses all three replicas, among 12 nodes, and comes back from its backup. | It is finished, with an equal citation. |
| The source is deleted and made again between two runs. | The second is refused. |
| A mirror from each of c3c69dd, ac70e00, 8a9f8f0 and f68191e. | Every hash matches. |
| A cluster of f68191e, upgraded in place, given a commit of 300 new paths, and mirrored before and after expiry. | Equal citations, diffs and conflicts. |
| A rolling upgrade by `kill -9`, beside jobs that cite. A finish with one node old, and with one paused; a node that goes back; an old disk under the old build afterwards. | Both finishes are refused, and the old build ends. 573 snapshots, and no failed call. |
| Python downloads 100,000 files while two of its four interpreters are killed. | All are right. |
| Wrong configs, keys without the right, and a namespace as its own source. | Each is refused, with nothing made. |

## Left open

- An earlier release does not list its removed snapshots, and its mirror gave such a name again. Its API offers no way to them. The command now says what such a source cannot tell.
- Mirrors of one source keep apart by chance, and the chance is worse than 1 in 40,000 once they are busy: the places are 10⁸ apart, which is under six hours at 5,000 commits a second. To be sure, they would need a word from the source, which they only read.
- A root that has lost all its replicas forgets freed names. A new namespace then begins in a new era, but a mirror takes its source's numbers.
- A file that is lost at the source stops a mirror. To leave it out would make a version that never was.

## Not reached

The keepers' record, the store's syncs, runs and scrubbing, overtaken copies and the client's reuse of a call's state were only read, and run as a part of the above. No power was cut, no disk filled, and no backup was stalled on real processes.
