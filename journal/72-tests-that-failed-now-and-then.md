# Tests that failed now and then

## Pebble cannot go on after its manifest fails

The store's tests died under the race detector, in Pebble's `InitCompactingFileInfo`. Before Pebble writes a change to its manifest, it renumbers the tables of level 0 in place.
If the write fails it calls `Fatalf`, and counts on the process to end. Ours returns, so that a bad disk ends one store and not its node, and Pebble then rolled back with the numbers already changed.
`TestAFailedSyncOfANewManifestsNameEndsTheStoreButNotTheProcess` met this whenever a compaction, and not a flush, was the next to write.

A build without the race detector has no such check, but uses the same wrong numbers as indexes. From reading the code, a failing disk could so have ended a node. It could not have lost a shard.

Now Pebble hears only of the failures of tables. Any other failure takes the disk out of use, and that file goes nowhere. Nothing is removed from then on, so the manifest on the disk still names files that exist.
The metadata tables did this for writes and syncs already, but not when the file that names a new manifest could not be created. Blocking in `Fatalf` was no option, since it holds the lock that `Close` needs.

The tables also repeated at once a compaction of level 0 that could not read (64 failed reads in 172 ms), as the index once did. They pause now.

## Tests that were wrong

| test | cause | shown by | now |
| --- | --- | --- | --- |
| `TestARepeatTrustsNothingThatWasLeft…` | It killed a `get` once 8 MiB had been sent to it, and up to 3 MB of them still lay in the sockets. | 2 of 7 runs on two starved cores failed | It kills once the sockets are empty. The limit is the same. 7 of 7 moved 8.39 MB. |
| `TestACommitOverALargeOneThatIsStillBeingFolded…` | Its small commit was a put, sent while the log was stopped. A put needs a lease, and after 1.5 s the gateway's was stale, so it waited for the log. Our guess, a full window of appends, was wrong. | a pause of 2 s before the commit made it fail | It moves a file that nothing else shares over the same path, with the same condition, and checks its version too. |
| `TestCopiesStayAndAreOverdueWhileNoStripeFits…` | It compared sums of bytes. A publish passes over a store that takes 100 ms, and that store's shard comes late and is then collected. | 4 of 40 runs failed with the process frozen for 150 ms at a time | It wants no shard from any other writer, and every receipt kept. 40 of 40 passed. |
| `TestGarbageGoesWithNoQuestionAsked…` | A shard that was passed over reached its store after the lease's tally. That takes a question, by design, and the test forbids any. We first blamed a replica's short memory for early garbage, and a planted pause showed that wrong. | 1 of 140 runs, frozen likewise | Only three stores are up, so none is passed over. It checks the same. |
| `TestAWipedReplicaAndAStaleOneDoNotMakeAMajority` | Its three victims could all be voters of the root. That then waits for the one that is away (rule 8), as the namespace does, and cannot admit the new disk. | one run, by its logs | It picks a namespace whose replicas leave the root a majority. |
| `TestLostFilesAreListedByVersion…` | A slow `put` was hedged. The late copy was answered as a repeat, but its batch's pack entered and took the blocks, so the node that the test killed no longer held them. | 4 of 56 starved runs moved the pack | It puts through one gateway. Other tests that note a pack's nodes straight after a small put have the same small risk. |

Freezing a test's process with `SIGSTOP`, for 150 ms every 100 ms or so, brings out such faults much sooner than a busy loop does.

## Three more, from later runs of the whole suite

- **An audit called a shard absent that was there.** A store's listing reads its rows as of one moment, and then asks whether each record's segment exists. If the log was rewritten in between, the shard was left out.
  The test failed 2.3 s in, and a store first counts as quiet, and rewrites its tail, after 2 s. The listing now looks such a row up again, as an inventory check does. It lost nothing, but `audit` could exit with `damaged`.
- **A block of a lost pack was saved that should have been unreadable**, in about one starved run of ten. A move leaves it to the hash to find a failed read, and its recycled buffer still held that very block, from the
  gateway in the same process. The bytes were right. The buffer is now cleared, so that a missing shard is always noticed, and 200 starved runs pass.
- **A test stopped a voter while another was still recovering**, which rule 8 answers by waiting. The test was wrong, as another had been. Their shared helper now waits for the recovery.

The false alarm also failed `test/promises` once, before the fix: one audit called 15 shards absent, and those 0.7 s before and after it were clean.

## Two that came later

- `TestABusyClientUsesAllTheNamedGateways` failed twice in 1,500 runs, and the client was at fault. An attempt was counted only after it had chosen its gateway, so a burst of 200 could all
  choose as if each were alone. It is now counted first, and the unchanged test passed 15,000 times.
- Seeds 301 and 304 of `make faults` ended with "node ended unasked". The run was in the background, and the paused nodes of both clusters died as its shell exited: the kernel sends SIGHUP to
  stopped processes that are orphaned, as two `sleep`s confirmed. Both seeds passed in the foreground. Seed 301 had also missed `heals`, probably since its aborted schedule never restarted
  the node with the failed disk. That was not confirmed.

## From running every package again and again, side by side

| test | cause | shown by | now |
| --- | --- | --- | --- |
| `TestAWantedLinkIsDialledUnused…` | The system. One round of warming could ping a link twice, once to hold it and once for its silence. Mostly both left in one write. | 1 of 21 runs under the race detector, and 1 of 3 with a pause planted between the two | A link is pinged once a round. The test is unchanged. |
| `TestMemoryIsBoundedWithoutAFlush…` | The system. Freezing a generation gave its room to commits before the oldest had left memory, so a delay between the two let memory pass its bound. | 1 of 14 runs, and again with a planted pause of 20 ms | The room is given last. The test is unchanged, and passes with the pause. |
| `TestLeasesRotateInThePublishesOwnEntries…` | The test. A lease that a slow publish holds is renewed by an entry of its own, by design. | 8 of 20 runs, frozen for up to 700 ms | It makes the same two comparisons, on leases whose publishes were quick, and has the process to itself. 20 of 20 passed. |

A tapped cluster has been restarted, so `Tap` now waits for the recovery. No failure was seen without that.

Twice, with more work than cores, the whole process of `internal/node` stalled for seconds at a time: a dial on loopback timed out, and founding a root took over 30 s. Up to 50 tests
then fail at once. Beside all the other packages and their compilers it had the least slack of any, so it now runs before them, which costs about a minute.

These failed once each, in those stalls or when frozen, and are not explained further:

- `TestABeatsProposalsShareOneMessageToEachPeer` counted 19 messages. It passed 300 frozen runs, and now has the process to itself. We tried waiting for both followers before the count.
  That failed 6 times in 300, probably since the test has no heartbeats, and so a follower that misses its first append never catches up.
- `TestAGroupDoesNotWaitOutATimeOutForALeaderThatHasDied` took 1.97 s while frozen for a third of the time.
- Under the race detector, two tests of large entries in `consensus`, and `TestAQuietStoreShrinks…`, ran out of patience.

Two runs of the whole suite failed while other heavy work shared the machine, or just after. Neither failure is mended.

- `TestAReceiptIsReplacedWhenTheMapOvertakesIt` never saw nine stores sync, under the race detector. It passed 668 plain runs, and failed in that way once in 109 when frozen for up to 3.5 s.
  Our guess is that its one write failed at its first dials, which have 2 s.
- `TestPromisesHoldWhileNodesFailUnderLoad` missed `carries-on` at a load average of 270: one namespace gave no answer for 38 s after its leader was killed, while the others went on.
  It had a new leader, which kept its majority, and the logs show a replica that lagged; one had restarted 14 s before. Our guess is that the new leader had much to apply, which a hand-over
  considers and an election does not. A follower that took no appends would look the same. No answer was wrong.

## Work that a power cut uncounted

After a small change of timing, seed 10 of the simulation was inconclusive: the nodes had counted no re-coding. Yet its read-back had 39 KB of small blocks as stripes, many of which clients had seen as copies.
The leader had re-coded them in its last second before a power cut, and its counter went with it. So the evidence was wrong, and not the system. The floor is the same, and is now also met by blocks that a stat
showed as copies and a later one as a stripe. With re-coding turned off, the seed is still inconclusive.

## Nine packages of clusters at once

On a host that had become two or three times slower, and took 15% of the cores besides, the tests in `test/` reached a load average of 636. The nodes of `TestAFolderOf100000FilesOpensAtOnce` marked each other down
as they started, and its upload ended in `unavailable`. That run was stopped before the other packages had ended. They now run four at a time. No test's limits, workload or seed changed.
That avoids the overload, and so gives the fault tests fewer chance stalls. Nodes that are starved for 3 s still mark each other down.

On that same slow host, four at a time, all passed but `TestPromisesHoldWhileNodesFailUnderLoad`. It missed `carries-on` again, at the same point of its schedule, in another namespace: a fresh read was
not confirmed for 21 s. It also missed `collected` twice, with garbage still on the disks at rest. No answer was wrong. **This is not mended**, and twice at one point suggests a fault of the system.

## A search above the metadata, before format 4.10

The tests of `node`, `gateway`, `cli`, `admin`, `collect`, `namespace` and `test/` that are newer than format 3.10 were read for races that they must win. Then they were run again and again on three cores:
alone, crowded, frozen for 150 to 200 ms at a time, and some under the race detector. Their whole packages were run too, from once to some dozens of times. That is too few runs to find what fails once in a hundred.

- One failed. In `TestALargeCommitCatchesUpWithARivalThatRewritesItsSourceWithoutPause` a writer waited 3.19 s, where 3 s are allowed. The cause was the crowd: `-parallel 6` had overridden the package's own limit,
  and the Python tests shared the three cores. The longest wait was 0.24 s in 6 runs alone (0.20 s with format 3.10's code), and 0.80 s in 15 runs with a core for each cluster. The test is unchanged.
- `TestARollbackThatIsOvertakenOutlastsStoresThatAreBusy` has ten tries to show its bug. The first was enough 168 times of 168, in a copy that takes 2 s of waiting, and not 30, for being held up.
- The two tests of `node/owing_test.go` have little slack under the race detector. With half a core each they took up to 61 s, and one copy took 26 s, where each wait may take 30. One took 17 s alone. Neither failed.

## A node that would not found a second cluster

Once, in a loop of thousands of foundings on overloaded cores, `Init` was refused because "members of cluster … have been calling it". The node was right.
By reading, a stopping node of `internal/node`'s rig freed its port before its site stopped routing calls there, so another test's new node could get both. The site now forgets the port first. It was not seen again, before or after, so the cause is likely and not shown.

## A run that was starved by mistake

A full run of ef81ffc failed five tests under the race detector, with "no leader", "no answer came", a cancelled request, or a wait that ran out: `TestALargeCommitGetsNoVersionUnlessItsFoldLeavesRoomForDeleting`, `TestANodeThatTheRootHasDoneWithoutIsRemoved`, `TestAnImageOfACleanStopDoesNotHideARunThatOnlyItsGroupSaw`, `TestNoReferenceIsPublishedToABlockThatHasRottedUnseen` and `TestRollbacksEndUnderSteadyWriters`.
It had been pinned to four cores by mistake, which it shared with a second full run, the simulation and six promise checks, at a load of up to 400. That is the likely cause; the failures were not looked into one by one. All four were stopped and begun again on the whole machine, and no test was changed for it.

## A removal that had succeeded

`TestANodeThatTheRootHasDoneWithoutIsRemoved` failed again in a full run of 9aa2a55, on a crowded machine: "still waiting until the other is removed". Its log shows the root going on without that node.
Without a root, a removal spends about 8 of the test's 10 s on its checks. If the rest is not enough, the call is `unknown` and the root's nodes finish the removal, as they should. Every later call is then rightly `not_found`, and the test waited for a success.
It now also takes `not_found`, but only after an `unknown`, and only if the map shows the node removed. No limit has changed. With the time cut to 8.8 s, for a trial, just that happened.

## Foundings beside six promise checks

A full run of b95218f failed three tests of `internal/node` within the same seconds, all in their set-up, with "still waiting until 5 nodes have settled". Their logs show the root growing step by step, at seconds a step, and leaders stepping down for want of answers.
Six promise checks were running beside it, at a load in the hundreds, while that package is meant to run alone. No test was changed.
