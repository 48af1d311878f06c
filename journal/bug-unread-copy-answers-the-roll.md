# A store that had read nothing could answer the roll call

A lead of an independent tester (a model), in [journal 323](323-checking-the-fixes-of-two-faulty-disks.md). It was reproduced on stores in one process, and not on real processes.

**How it showed.** A small copy has one copy of its block read. If that store then fell silent, and the word was over 50 ms old, the roll call was satisfied by any other store of the pack, even one that lacked the shard. The commit could so name bytes that no living store had (rule 3).

**Cause.** `Word.AddRead` counted every shard as sound, because nothing was known against it.

**Fix.** The word keeps just the stores that read the range, and needs them all. If the roll is not complete after 25 ms, the pack's other stores are asked to read that range, and those that can then count too.

**Another way, not built.** To need the first readers and no others is as safe, but a commit would then wait 3 s for a store that has just died, and fail, though the other copies are sound.

**Cost.** A commit whose roll is late has its other copies read. No message is new.

**Test.** `TestAStoreThatHasNotReadARangeCannotAnswerTheRollForTheOneThatHas`, and the mutant `let-any-copy-answer-the-roll`, which counts an unread shard as before.
