# 323. Checking the fixes of two faulty disks, and of the wrong answers

All testers and readers named here are models that wrote none of the code that they checked. This is about the commits after ffca9222.

## What the testers found

Three testers of ffca9222 found 20 bugs. One of them held about 725,000 requests, under power cuts, failed syncs and rot, against the promises, and that record had no breach.
Four testers of the fixes then found 20 more. Most have entries of their own. These are told with the bug whose fix had missed them:

| find | entry |
| --- | --- |
| `eight-machines-stop-within-their-protection` | [replica-and-two-copies-lost](bug-replica-and-two-copies-lost.md) |
| `get-to-a-link-to-a-descriptor-replaces-the-log` | [get-to-a-descriptor-replaces-the-log](bug-get-to-a-descriptor-replaces-the-log.md) |
| `keyed-job-beside-another-writer-is-not-replayed` | [keyed-job-that-deletes-is-not-replayed](bug-keyed-job-that-deletes-is-not-replayed.md) |
| `keyed-transaction-is-still-full-when-repeated` | [keyed-transaction-is-full-when-repeated](bug-keyed-transaction-is-full-when-repeated.md) |
| `open-files-of-a-pattern-reads-a-neighbour` | [open-files-of-a-list-reads-a-neighbour](bug-open-files-of-a-list-reads-a-neighbour.md) |
| `open-local-name-is-still-gone` | [open-local-name-gone](bug-open-local-name-gone.md) |
| `recovered-root-never-serves-beside-damaged-tables` | [recovery-never-serves-beside-damaged-tables](bug-recovery-never-serves-beside-damaged-tables.md) |
| `removed-snapshot-reads-again-after-growth` | [restarted-in-an-outage](bug-restarted-in-an-outage.md) |
| `repeated-close-still-succeeds-and-publishes-nothing` | [repeated-commit-of-a-file…](bug-repeated-commit-of-a-file-succeeds-and-publishes-nothing.md) |
| `zarr-2-still-reads-zeros`, which is open | [zarr-2-reads-zeros-from-a-bucket-that-has-gone](bug-zarr-2-reads-zeros-from-a-bucket-that-has-gone.md) |

The last tester's finds came late. No fix has been tried for these, and their scripts are in `test/cases`:

| open bug | cause |
| --- | --- |
| `unforced-root-recovery-leaves-the-old-root-running` | `checkRootLost` has nothing like a namespace's `checkOldEraWouldStop`. |
| `waiting-snapshots-fail-with-two-nodes-a-machine` | `LastRemoval` compares nodes where it means machines. |
| `waiting-majority-stops-reading-snapshots` | `checkWord` applies in recovery too, and only a leader renews the word. |

Another, `two-forced-root-recoveries-revive-both-old-disks`, is mended by 2cf833f8: a node announces its recall before it asks the others. It got its test and a model later.

Leads that nobody has followed:

- Raising only the copies widens de1d3e55's stripes too, on seven stores to all seven, which leaves no store to repair onto.
- `Word.AddRead` lets any shard's store answer the roll call, though only one copy was read.
- S3 says 410 for a version ID that only a snapshot holds. The dates of `ListObjectVersions` depend on the page's size.

Three others proved to be bugs: [a false "nothing lost"](bug-recovery-says-nothing-lost-beside-a-lost-log.md), [a mirror's place](bug-place-given-before-its-backup.md), and [a count of lost files](bug-recovery-counts-files-that-it-could-not-list.md).
That a removal on three machines is never recorded [did matter](bug-waiting-snapshots-fail-with-two-nodes-a-machine.md). A recovered group does serve on one voter while only two meta nodes are sound, as any cluster of that size does. That was read, and not changed.
One said that `RecallIfLast` asks only the `--join` addresses. It is none: a node adds those of its saved map, and of two old disks that named only a third, only one went on.

## The promise check

Seeds 51731 to 51736 met all 89 faults at 7e752b31, on a machine with a load of about 300. Nothing acknowledged was lost, and no read was wrong. P53 held.
P185 and P187 were broken; 5e88f863 came later, and those seeds have not run since. P55 was judged at too low a rate.

`cut_from_backups` broke P161. It cut the voters from every other node, and a commit now needs six holders. It now cuts them only from the stores to which the backup moves.
Two first forms of that each showed a snapshot once. The likely causes were a former keeper's old files, counted as a candidate's, and a store that became a candidate when others were marked down.
Neither was proved, since those runs kept no disks. The last form looks for such a keeper, and passed four times of four.

`restarted_in_an_outage` no longer breaks P37 (one run), so the check excuses nothing.

## Simulation

1,426 seeds from 42000001 ran at 5bd58ebb. None lost anything. Seed 42000335 showed [a slow leader that finishes a move](bug-slow-leader-finishes-a-move.md).
Seed 42000428 proved too little: six machines waited for a dead one through most of its load, and `extend` adds no round for that. Fourteen waits for `node rm` were counted as unexplained. `causeOfWait` has the rule of level 1, which may be why; their logs were not kept.
Both are mended since. `extend` now counts a wait that a scene has accepted. Three such waits for `node rm` came in about 300 seeds of a later build, each on six or seven machines after a restart, where [the table](../docs/design/metadata.md#notaries) has a group wait.
Two older failures were replayed on their own builds. In 640000172 all voters of five machines had restarted while a notary stayed dead, which is a wait that the scene now accepts.
41002448 has the faults that [its entry](bug-voter-stays-in-recovery.md) names, though its log does not prove the cause. Both pass now, on schedules that have shifted.
Several changes to consensus came with no change of a model: the election after a split vote, `weighTail`, `TakeBack`, and how replicas compare their rows.
The last three have since got `tail.pml`, `word.pml` and `verdict.pml`. The first only changes when a voter stands, which every model leaves free.

## Changed tests and proofs

A reader went through the tests that were changed up to 915600f4. It found two that were eased:

- `recoverWith`, and `lab/disaster`, added `--force` after "may only be cut off" at any size of cluster. The first now does so only under ten machines.
  The second does under twelve, since two survivors may have been marked down, or where it puts survivors on old disks. 48 seeds passed that were all given twelve.
- `outgrow` no longer took the image of a clean stop. It has again since 590cd3c7.

In seed 2000500032 a rival's recovery fenced the root that had just been recovered. Its repeat was refused for the victims and a survivor on an old disk, and the drill's operator forced it only for victims. It now does for both.

The drill also excused every breach of P160 in a namespace, once one recovery had done without a keeper. It now excuses only versions from before that recovery. 119 of 120 seeds from 3000700000 passed.
Seed 3000700108 had no such excuse. On seven machines three replicas were cut off with the root's majority, both were recovered by force, and a snapshot that the far side had acknowledged was lost.
In a replay with more logging, which took another course, a move just before the cut had made one victim a keeper. So this is taken for `recover-beside-running`, which was not proved. The drill still fails on it.

The reader found a design that each of these "proofs" overlooks, so they are reasons and no proofs:

| bug | the design |
| --- | --- |
| `verdict-lost-in-sync` | The other voters hold the verdict, and can give it in their answer to a start. |
| `mirror-gives-a-name-again` | Ask the source about each new name, or need consent for it. |
| `unaided-leader-believed` | Check a snapshot against a digest on which a majority agreed earlier. |
| `root-differs-for-good` | A third party replays the log. |
| `restart-in-an-outage` | Keep the lease on the disk, and have `key rm` wait it out. |
| `original-serves-removed`, `old-gateway-takes-an-unheard-gateways-word`, `old-blocks-second-protection` | Each entry names a design, and rejects it for its cost. |

A second reader has checked the last changes (see below). Three tests of restarts moved from seven machines to eight, that of `ns rm` beside an absent store from five to seven, and the drill with no replica left from nine to ten.
Each now runs at a size where its outcome is still promised. `TestAStoreWhoseVolumeGoes…` waits for the naming of a fourth machine.
The probes of `test/promises` demanded that a restarted replica refuse its snapshots, which was the bug `restarted-in-an-outage`. They now demand the read.
Likewise the random histories demanded that some job pause for room, which was `job-waits-for-room`. They now demand that none does, and so no longer cover the pause of level 1.

## The race detector aborted once

It did so in `internal/base/admission`, by a check of its own. In Go 1.26's source the timers of a synctest bubble share one context of the detector, and these tests fire very many. They now run on one thread under it. That cause is inferred.

## Two rigs that lagged the new rules

That of `internal/upkeep/collect` ran no notaries, so a removal stayed pending. It now runs them where it deletes a namespace.
In `two_operators_recover_at_once`, a recovery was refused for the two victims and the survivor. The operator forced it only if victims alone were named, and now does so also for a node that it has put on an old disk.
An earlier failure of that test, in which three paused nodes ended with no reason, came just as the shell that had begun the run ended. I take that for the kernel's SIGHUP.

## The second reader

It read the changes to tests from 915600f4 to d663f02c. None hides a loss or a wrong answer. Two had cost cover, which is back:

- The random histories met no paused job. Their model knows only the newest level: at level 1 it refused 111 of 150 seeds. A job with no trial pauses by the same rule, so new histories draw those, and 11 of 200 pause.
  `TestAJobThatLevelOneHasTriedPausesUnharmedAndHoldsUpNoDeletion` has level 1 itself, with a restart and a rise of the level.
- `recoverRootOn` forced from the start. It now does so only after the last objection.

These are a little eased, and stay so:

- `disksTaken` in `lab/disaster` is never emptied, so its operator also forces past a node whose disk it took in an earlier round. The record is judged as before.
- Tests wait for the namings of notaries, so fewer meet a group before its first by chance. Two staged tests of `consensus` have that state.

## Three mutants that survived

No clause was dead.

| mutant | why it survived | what catches it |
| --- | --- | --- |
| `let-all-voters-do` | Where the voters are too few, the note is sent at once, and in that test it arrived though nothing waited for it. | A test whose notaries are away. |
| `trust-a-survivor-of-an-earlier-era` | On twelve machines every commit is noted now, so the old notaries know of the missed era. | Four machines, and an era on one of them and a newcomer. The mutant then says that nothing is lost. |
| `order-an-erasure-before-the-backup` | Its test gives an order some real time, and never caught it always ([270](270-what-waits-for-the-backup.md)). | A test that takes the pusher's turns itself, 20 times of 20. |
