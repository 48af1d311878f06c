# What a copy has the stores read, and what its refs mean

> **Superseded** in part by [a later fix](bug-copy-names-rot.md): the stores read all that a copy names again. What it says of refs stands.

**The problem.** A copy, move or rollback had every byte that it named read first. A rename of 100 TB would take about eight hours, and made no byte safer: the version before it named the same blocks,
and every commit names all the other files unread. Besides, `~1` meant the version before the new one, so a large copy from a busy folder could never succeed.

## Bytes

They are read in full only where that can save something:

- **What the client brings**, since it still has its copy. An intent knows that, and keeps knowing it when the file is moved within its transaction.
- **What replaces bytes that nothing else keeps**: a branch's or a transaction's own write, or a file of a namespace that keeps one version.

For the rest the stores look at the front of each shard, and read the first 64 MiB, in up to 128 packs. This changes P104: rot further on is left to scrubbing. Nothing was timed; the bytes read no longer grow with the files' sizes.

**What failed.** At first only the last question, after the check, looked for the copied packs. A loss that it found was reported, the report restarted the check, and the commit then held the namespace's one turn
for 15 s, waiting for a mend that could not come, and ended as `unavailable` and not `damaged`. So the first question looks too.

A repeated attempt at a copy on a branch finds its own intents at the destination. It therefore joins the first attempt's reading, which is kept while the write is in progress. At another gateway it reads in full.

## Refs

The gateway puts a version in the place of `~N` or a date as the change arrives, and all `~N` of one request count back from one head. Idempotency keys still go by the ref as it was given. This changes P119.
The gateway's questions about every version that a ref could slide to are gone, with the query that served them. The log keeps its rules for moving refs, since level 0's entries have them.

The price: in a namespace that keeps very few versions, the one that was meant can expire before the write reaches the log, which is `not_found`.

## Tests that changed with the promises

| was | is |
| --- | --- |
| `NoLargeCommitIsPublishedOnRotInItsLastFile`, `ALargeCopyIsRefusedIfItsLastFileHasRottedUnseen` | `ALargeWriteIsRefusedForAnyMissingPackAndForRotThatIsEarlyOrAtStake`: nine kinds of write, each with no harm and three kinds of it |
| `ALargeCopyIsNotAcknowledgedOnTheReadingOfAnEarlierCommit`, `ALargeRollbackReadsTheFilesThatItComesToPutBackWhileItWaits`, `AReadingOutlastsTheIDOfANamedWriteAndServesNoOther` | The same, over bytes that nothing else keeps |
| `AWriteToABranchFromTheNewestVersionReadsWhatHasComeThereSince`, `ACopyFromARefThatMovesIsNotAcknowledged…`, `ASourceThatSlidesWithTheHeadIsNotPublishedUnread`, `SourcesThatAreFarBackAreReadWhereverTheySlide`, the copy in `AnOvertakenWriteIsNotCalledDamaged…` | `AWriteFromARefThatMovesTakesWhatThatNamedWhenItArrived` |
| S3's `AnObjectThatIsReadBackInTheLog…`, with rot at 69 MiB | The same with rot in the first 64 MiB, and with rot at 69 MiB over bytes that nothing else keeps |
| `ASmallCommitFromASlidingSourceCountsBackFromItsOwnVersion` | `AllTheSourcesOfOneCommitCountBackFromOneVersionAndItsKeyGoesByTheRefs` |
| `ALargeCommitPublishesWhatItsRefNamesThenOrNothing` | `ALargeCommitPublishesWhatItsRefNamedWhenItArrived`, `ADateThatNamedNoVersionOnArrivalTakesNoLaterOne` |
| `AWriteToABranchFromASlidingSourceEndsWhileTheHeadMoves` | `ALargeWriteToABranchKeepsTheVersionOfItsFirstAttemptWhileTheHeadMoves` |
| `AWriteThatIsOvertakenTwice…`, `AWriteThatIsOvertakenEveryTime…` | The same for a copy within a branch, the one write that still asks again and again |
| `LargeCopiesFromMovingRefsEndBesideWritersOfOtherFolders` | `…OfTheirFolder` |
| `TheReferencesOfARangeOfVersionsAreAllItsFilesAndNoOthers`; the same question in the random histories | Gone with its query; the histories ask about one version |
