# 314. A review of the last fixes

Nobody but their authors had read the 38 commits from 7eb2d903 to 3a57cef9. A reviewer who wrote none of them looked for losses, wrong answers and hangs, and for tests that had become easier.

## Found and mended

**A mirror could lack bytes that its source had, against P177.** A file that was `damaged` at the source came as lost ([293](293-what-a-mirror-must-be-told.md)), and was never asked for again.
If the source healed it before the mirror was finished, as between two runs, the command still called it "lost for good". After a move the source, with the only copy, might then be given up.

| option | why not |
| --- | --- |
| Compare the two lists of lost files, and say so | It leaves the work to the user, and a source does not list rot that it has yet to find. |
| Stop at a lost file, as before | One file of a million would again bar the move. |
| **Ask for each lost file once more before the finish** | Chosen. It changes only the command, and costs one listing where nothing is lost. |

`TestFilesThatTheSourceHealsBefore…` failed for a snapshot, a retained version, the head and a branch. A file that is healed after that last question stays lost in the mirror, and is counted.

**A doubt under `theirs` advised `ours`.** That is harmless without a side, where true conflicts come first ([292](292-files-that-came-and-went.md)). But `theirs` reports none, so the advice overwrote the commits that the owner had asked to keep.
The message now says to write or delete the path, and a test shows that both work.

## Lesser things, left

- A key that may only read took all 10,000 places for mirrors in about 10 s. That brings back chance and no more, and [the limits](../docs/limits.md) have it.
- Only the run that creates a mirror says that no numbers were set aside. The known issues now say so.
- Beneath a doubt, the command line prints its hint for an ordinary conflict, which offers `theirs`. That is refused again, and applies nothing.
- ef60f90f changes the product and has no test. By reading, a stall before `init` arrives still counts towards the founder's wait.

## Found sound

By reading: afe37719, e9ff8a1c and the rest of 92d1f77b; cc6560e5, 22f23f5d, ae5b84f4, 381ab0f9, 6ac4978b, c4ec4d57, 1e6ecae1, 25289423, 48341267 and e28af2c3.
Level 0 reads and writes no new row, so its work is counted as before, and level 1 takes nothing from outside the entry. Level 1's own rules did change, as the changelog allows before a release. The new scrub covers the blocks that Pebble's own check does.

On two clusters of six processes, f68191e wrote a namespace with an old snapshot, an open branch and an expired deletion. It was mirrored, upgraded, and mirrored again with a reader's key.
Digests agreed, the same three merges ended alike on both sides, and the audits were clean. A file whose shards were deleted came as lost, and healed by an upload. No fault was injected in that trial.

One wrong guess: that bytes spoiled on the way would pass for a loss. The read that a mirror uses never says `damaged` by itself.

## The changed tests

| commit | verdict | deliberate bug, and runs that caught it |
| --- | --- | --- |
| b069ab70 | as strict | no stand-in, 5 of 5; no fresh start with the follower, 1 of 1 |
| 972ea4b2 | as strict | a heartbeat's commit index is never saved: 0 of 10, before and after |
| 2ba285de | as strict within the root's 2 s. An answer after them is asked again, since a cut-off gateway may give it. | `Status` skips its second look at the key, 6 of 6 |
| 4b622051 | as strict. Two `Init`s at once may now end in `unknown`, but the test now looks for a second cluster. The test of a lacking voter now always loses the leader. | none |
| cad50aa2 | as strict; stricter about the deleted namespace's shards | young copies are left out, 3 of 3 |
| fc5a6dda | as strict | no pacing, 1 of 1; no idling, 1 of 1; a copy confirms its origin, 3 of 3; no beat, 0 of 30, and no deferring by the sick, 0 of 20, both before and after |
| 3abfbb69, 83e02408, f7b42733, a0b751b3 | as strict: each sets up or awaits what its check assumed | none |
| 2e2db6a8 | the same condition, now counted. [238](238-five-disks-for-four-copies.md) has the earlier easing. | none |
| eb05a686 with d9e1c2b5 | easier in one respect, which nothing promises: `--if-head` need not win against rivals within 6 s. Stricter about each such conflict. | none |
| 9f89cacc, c3815f22, aa88cf3f | Fewer tests run at once, and none has another load or limit. | none |
| 4e93aad8, 770bc22f, 8f0ada14, b77e9568, ff3690b3, 11f1de2a | as strict, or stricter | none |
| 89dfbfb6 | as strict about the root: `ListKeys` fails without its fresh word, and the bounds are the same. P55 gets twice the load, under the same checks. | none |

Of ten bugs, three passed the test that they were aimed at, and passed its old form as often. Other tests of `consensus` catch those of the beat and of the sick. None there catches that of the commit index, which a leader tells its follower again.

## Two later changes to consensus

edf8afe6 is sound by reading. With only empty sets of notaries in force, a group acts as it does before and after that naming, and nobody passes over a voter.

21396ba3 is sound by reading: a log that has the replica's last index and term has all its earlier entries too. Its guard closes a fault that was real, and that f68191e's code has as well.
With its log's write held up, a replica that may not lead lent an entry of term 3 as committed, where that of term 4 was. The borrower would have applied it.
`TestAnEntryThatIsAboutToBeReplaced…` failed 10 of 10 before, and 10 of 10 without the guard, and passed 200 of 200 with it. It stages the lender alone.
