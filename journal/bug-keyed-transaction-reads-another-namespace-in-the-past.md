# A keyed `fs.transaction` read another namespace in the past

Found by: an independent tester (a model) of [the fix to repeated jobs](bug-keyed-job-that-deletes-is-not-replayed.md), which caused it.

**How it showed.** A pipeline's second stage, on its first run, read its input as it was before the first stage, which had the same key there.

**Cause.** The key went to every namespace that the transaction met.

**Fix.** It goes only to the one that is written, at the first write, `rm` or `mv`. If that was read before, and the key takes it back, the new transaction replaces the old.

**What else was weighed.** To refuse at the first write elsewhere would leave a block that only reads with old data.

**Cost.** A repeat in `fs.transaction` that looks before its first write sees the newest version, and may then ask for other changes.

**Test.** `test_a_key_takes_no_namespace_back_that_is_only_read`.
