# Commits were proposed on receipts that were seconds old

Found at de1d3e55 by an independent tester (a model) of blocks and upkeep, in two ways: small-file-beside-a-large-one-is-not-asked-about-again, and commit-acknowledged-on-receipts-seconds-old.

## How it showed

A put was acknowledged seconds after all copies of its file had gone, and replaced a sound file. Either it also had a large block that was slow to store, or it shared a beat with another namespace's stripe that waited for a paused store.

## Cause

A proposal may rest only on answers under 0.1 s old. But their time was `time.Now()` at the proposal, and not that of any answer. A batch also waited for the packs of all its namespaces.
The same stamp was in four more places: after a question about reused blocks, after a transaction's, after asking again, and before a leader's `Vouch`. In each, the stores of one pack could answer and die while those of another took their time.

## Fix

- A receipt has the time of its arrival, but no later than half a second after its send, since a paused gateway reads old receipts as it wakes. A pack has that of its oldest receipt, and a question that of its oldest answer.
- `packs.Word` gathers the answers of one commit. If they have aged, a roll call follows: an empty question, which a store answers without its disk, until enough stores of each pack have answered within 50 ms.
- An entry leaves at most 20 ms after its own packs are stored (`departure.go`).

## Other ways, reasoned and not built

- To date an answer by its question's start is simpler, but a question that takes over 0.1 s could then never end.
- To repeat the whole question until it is quick does not end on disks that seek. Nor does one round of calls, if stores are unequally far away. So a store is called every 25 ms, whether or not it has answered.
- To propose each entry at once would cost a beat with both copies and stripes two rounds at each leader.

## Cost

One more round trip after a question whose answers are 50 ms apart, and one more question after a write whose receipts are 0.1 s apart or that took over 0.6 s. Such a commit is `unavailable` if too few stores answer in 3 s.
The roll call does not look at shards. One that goes from a living store during the rest of a long question is still not seen.

## Tests

In `internal/gateway/commit`: `TestASmallFileThatIsLostWhileALargeOneTakesItsTimeIsNotPublished`, `TestAnEntryWhoseReceiptsHaveAgedAsksItsStoresAgain`, which has a single entry, and `TestAnEntryThatWaitsForAStoreHoldsUpNoOtherOfItsBatch`.
In `internal/storage/packs`: `TestAWordIsRenewedOnlyByEnoughStoresOfEveryPack`.
