# 325. The rest of the readers' lists

Readers (models) of de1d3e55's documents, journal and tests made four lists of faults that those admit. Most became bugs with entries of their own. This has every other item.
They were judged by reading the code and the journal at daffa6cd. None was run for this entry.

## The same as a bug that has an entry

| item | entry |
| --- | --- |
| arrow-destructor-half | [pyarrow-half](bug-pyarrow-half.md) |
| bucket-in-unknown-host | [unknown-host-bucket](bug-unknown-host-bucket.md) |
| chosen-stripe-forgotten | [blocks-below-their-protection](bug-blocks-below-their-protection.md) |
| emptied-beside-rollback, long-read-error | [emptied-beside-old](bug-emptied-beside-old.md) |
| two-old-disks-of-three | [two-old-voters](bug-two-old-voters.md) |
| formats-rot | [old-build-opens-a-folder…](bug-old-build-opens-a-folder-whose-format-has-rotted.md) |
| full-disk-wedge | [53](bug-53-full-cluster.md), and the README's other bugs of full disks |
| lone-leader-believed, wrong-rows-alone | [unaided-leader-believed](bug-unaided-leader-believed.md) |
| mirror-healed-after-last-question | [mirror-repeat-leaves-a-file-lost…](bug-mirror-repeat-leaves-a-file-lost-that-its-source-has.md) |
| mirror-numbers-meet | [mirror-strangers-meet](bug-mirror-strangers-meet.md) |
| mirror-old-source-gaps | [mirror-gives-a-name-again](bug-mirror-gives-a-name-again.md), [mirror-log-lacks-a-deletion](bug-mirror-log-lacks-a-deletion.md) |
| reader-takes-mirror-places, reader-uses-up-mirror-places | [reader-takes-all-mirror-places](bug-reader-takes-all-mirror-places.md) |
| ok-to-stop-unseen-loss | [ok-to-stop-false-yes](bug-ok-to-stop-false-yes.md) |
| old-group-runs-on | [recover-beside-running](bug-recover-beside-running.md) |
| one-key-starves-all | [one-keys-connections-take-all](bug-one-keys-connections-take-all.md), [slow-uploads-shut-a-gateway](bug-slow-uploads-shut-a-gateway.md) |
| parts-into-a-new-branch | [parts-land-in-anothers-branch](bug-parts-land-in-anothers-branch.md) |
| repeat-is-full | [keyed-put-of-small-files…](bug-keyed-put-of-small-files-is-full-when-repeated.md) |
| revoked-key-works, revoked-key-on-old-disk, revoked-first-key-for-ever | [on an old disk](bug-revoked-key-works-on-an-old-disk.md), [the first key](bug-revoked-first-key-works-for-ever.md) |
| sign-out-unheard | [sign-out-succeeds-unheard](bug-sign-out-succeeds-unheard.md) |
| waits-for-an-operator | [root-never-shrinks](bug-root-never-shrinks.md), [empty-while-root-down](bug-empty-while-root-down.md) |
| window-trap, zone-cut-40s | [a-short-cut-shuts-the-windows-for-good](bug-a-short-cut-shuts-the-windows-for-good.md) |
| zarr-metadata-only | [zarr-grid-overwrite](bug-zarr-grid-overwrite.md) |
| full-beside-down, paused-job-looks-dead, mirror-rm-keeps-name | [the first](bug-full-beside-down.md), [the second](bug-paused-job-looks-dead.md), [the third](bug-mirror-rm-keeps-name.md) |
| ok-to-stop-two-voters, uploads-take-the-room, node-tests-crowded | [journal 322](322-checking-the-fixes-of-level-2.md#tests-that-fail-now-and-then) |

## Settled here

| item | outcome |
| --- | --- |
| An idle group with a dead follower and notaries that cannot write | [Fixed](bug-status-misses-an-idle-groups-wait.md). |
| node-rm-needs-force; `ns create` on three nodes with one down | Both are true refusals that change nothing, and are in limits.md. P47 asks for the first while the other shards are unread, and no promise has a namespace made with fewer replicas than it is to have. |
| keeper-excuse | The drill no longer excuses what came after that recovery. |
| checker-false-alarms | The two fields of one name are [mended](bug-checker-false-alarms.md). |
| large-from-a-moving-ref | Its stale marks have gone. |
| The eased tests of a revoked key's `RemoveNode`, and of the upgrade's forced recovery | Both are strict again. |
| s3-nameless-retry | No fix is possible: the retry is byte for byte a second write, which must apply. |
| presigned-by-the-clock | Nor here: the URL names only a time of day. |
| loss-in-flight, young-copies | They take more losses than the protection covers. |
| arena-differs | No encoder makes that field, and to refuse it is right. |
| delta-abort-at-exit | The answers were right, and nothing points to Varve. The recipe avoids it. |
| one-applier, equal-bytes-slow, upkeep-behind-after-load, disk-stalls, the eased scan of the read cache | They are about speed alone. |
| stale-limits | The line on five keys was out of date, and is mended. The other two stand: a bare `tiles@v42` does go by the name, though a successor has no such version, and `ok-to-stop` has a reading in one gateway again. |

The leads about S3 are in [another entry](bug-s3-copy-with-another-checksum-is-full.md). `aws s3 rm --recursive` can still expire its own listing, with a true error; a repeat goes on.
A gateway could hold the listing's version. But S3's clients never say that they have given a listing up, so the holds would take the places of transactions, and keep a bucket from being deleted. It was not built.

## Not settled

| item | what is left |
| --- | --- |
| held-writers-unordered, slow-judge-garbage, fixed-rate-backlog, four-voters-four-machines, two-old-disks-of-the-root | Work waits, as the lists say. |
| slow-followers-unavailable, election-storm-309, seed 7322363 | Each was seen once, and never explained. |
| uncaught-consensus-bugs, lending-unmodelled, erasure-mutant-survives, checker-blind-spots, no-verdict-at-400 | They are holes in the checks. Mirrors are in neither the simulation nor the promise check. |
| absent-folder-test, consensus-time-outs, drill-no-backup, endtoend-stalls, starved-packages, unproven-flakes | They failed on starved machines, and were not repeated. |
| The eased bound for slow syncs | It was not restored. |
