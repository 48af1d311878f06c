# A lost commit's shards were erased within the week

Found at de1d3e55 by an independent tester (a model) of the operator's tools.

**How it showed.** A transaction's commit was acknowledged just before its namespace lost its replicas. After `ns recover` its bytes went to the trash at once (R39).

**Cause.** The quarantine began at the oldest lease that the survivor had as open. But the lost log can name any block that the survivor's rows have: a transaction's, or an old version's that a put skips or a rollback restores.
The tester also blamed `addGarbage`. That only says where to look, and each of its shards goes through `judge`.

**Fix.** From level 2 the quarantine covers every lease of the ended era. That goes by the level at the time of the verdict, so it also covers a recovery from before the upgrade. No row changes.
An idle namespace never reached the week's end, since logged time moves only with entries. Its leader now makes one then.

**Another way, not built.** To lower the first lease as each discarded intent is let go would keep less, but would miss the skipped and restored blocks, of which the survivor knows nothing.

**Cost.** For a week after a recovery that may have lost commits, no room comes back from shards that are older than it, be they deleted or re-coded. `ns rm` still frees them.

**Test.** `TestWhatTheNewEraLetsGoStaysForTheWeekAndThenGoesThoughNobodyWrites`, and `WHOLE_QUARANTINE` in `model/era.pml`.
