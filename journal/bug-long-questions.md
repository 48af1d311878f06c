# Writers got no answer for minutes behind busy disks

Found by a reader (a model) of the limits, in [an earlier entry](bug-new-admitted-limits.md).

**How it showed.** While all disks with one of its files were very busy, a large write to a branch was silent for up to 5 minutes, and so were the writers of a folder whose rollback had been overtaken (P35, P98).

**Cause.** The write's last question to the stores was bound to its request. The rollback held its folder for as long as its question took.

**Fix.**

- The last question goes on between attempts, as the reading before it does, and its client hears "in progress" every 5 s. Only an answer that comes while an attempt waits is used, and the stores' roll is then called as always.
- A client that cannot ask again gets `unavailable` once the stores have been silent for 40 s.
- One that could have given a request ID, and has sent no bytes, gets `unavailable` after 50 s of a reading that makes progress. The error says to give one.
- From level 2, a rollback holds its folder for 20 s at most. A write after that overtakes it, so it asks again.

**Another way, not built.** To acknowledge on the roll alone, when the disks do not answer, would serve everybody. But those disks may have died since the reading.

**Left.** A write that has sent bytes, or comes through S3, still waits for a reading that makes progress, and so does a large commit with no ID. The first two could only be refused, and then at every try: a later write cannot use an earlier one's reading (P104). The last could be told `unknown`, which it has no ID to settle. That was not built.

**Cost.** A long copy to a branch by plain HTTP, which once succeeded at last, now needs an ID.

**Tests.** `internal/gateway/commit/long_verification_test.go`.

## The rollback that never ended

A rollback did not end while its questions took over 20 s and its folder was written during each. A longer fixed hold would have brought the writers' silence back, and would only have moved the bound.

From level 3, a question that has outlasted its hold and been overtaken gives the next one a hold of twice its own time (`StagedCommit.hold_ms`). Only an answer does that, so stores that hang hold the folder for 20 s, as before.
A writer who can ask again is told that the work is in progress. One who cannot is refused as `overloaded` after 40 s of such a hold (`Result.held_long`). A question that ends within 20 s changes nothing.

To ask again about only the late files, as a copy does, was weighed. It would change what rule 3 takes as recent for a rollback, and so its model.

**Cost.** Behind disks that busy, the folder's writers wait for one whole question, and those through S3 or plain HTTP may have to retry.

**Tests.** `TestARollbackEndsThoughEachVerificationOutlastsItsHoldAndItsFolderIsWritten`, which was the expected failure, `TestOnlyAnAnswerThatCameTooLateLengthensARollbacksHoldAndThatEndsToo` and `TestARollbackWhoseSourceChangesOutlastsStoresThatAreBusy`.

## Still open

The write under "Left". Its expected failure demands success, within 75 s, of a write without an ID whose reading takes longer than that, so no fix can pass it.
One with an ID could be told to ask again, if its bytes were kept for the next attempt.
