# An upload was published on stores that had fallen silent

Found by: an independent tester (a model) who ran 120cca21 under load and faults.

**How it showed.** Three stores were paused just after they had written their shards of a 64 MiB block in 6+3. A second later the upload was acknowledged with those three in its stripe,
although four other stores were idle. It had no protection left from its first moment.

**Cause.** The write's last roll call waited a second for them, and took their silence for slowness. That left their receipts old, so the proposal asked again.
But [that question](bug-03-old-receipts.md#a-commit-that-waits) was content with a pack that could be read, because a leader that dies often takes a shard with it. Rule 3 has no such exception.
The roll that renews the stores' word after a slow question had the same gap.

**Fix.** A new pack needs all its stores in both (`Asker.Whole`, `Word.AddWhole`). If one does not answer, the pack is read from the others and written again, as after a refusal by the gate, and under the same request ID.
The members of a batch each go on by themselves, from the bytes that they still have.

The gate and `model/gate.pml` are unchanged. The model lets a gateway propose at any time after its receipts, and this only takes some of those proposals away.

**How long to wait.** The first question about a large upload gives stragglers little more than 0.1 s, and it would have been least work to ask that again. But the receipts of a pack with one far or slow store
are always old, so each such commit would have been written twice or three times. So `ConfirmAgain` waits 3 s for a store that seems alive, and not at all for one that is marked down or whose link has failed.

**Cost.** A commit that waits for an election, and had a shard on the dead leader's machine, writes its pack again. Where no other store can take the shard it now fails, as any later write there does.

**Tests.** `TestAnUploadThatHasHadToWaitIsNotPublishedOnASilentStore`, `TestABatchThatHasHadToWaitIsNotProposedOnASilentStore`, `TestTheWordForANewPackIsRenewedOnlyByAllItsStores`,
`TestACommitThatHasWaitedStillWaitsForAStoreThatIsOnlySlow`.
