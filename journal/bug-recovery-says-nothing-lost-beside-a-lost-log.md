# A recovery said that nothing was lost, beside a voter that had lost its log

**Found by** an independent tester (a model) of recoveries, as a lead. The test reproduced it.

**How it showed.** Two voters and a notary held a commit. One voter and the notary were silent, and the other voter's node answered without its replica. The survivor lacked the commit, and said that nothing acknowledged was lost.

**Cause.** It took every member that answered for a witness. But in a strict set a voter holds a commit in its log, and its node's notary need not have heard of it.

**Fix.** The other voters count as silent, whatever their notaries say. `model/era.pml` already has only notaries that are no voters vouch, so the code now follows it.

**Test.** `TestAVotersNotaryDoesNotVouchForWhatOnlyItsLostLogHeld`.

**Cost.** In that case the report says that it cannot tell, and the heir keeps only what the survivor or the backup knows to be committed.
