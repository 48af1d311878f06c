# Bug 31. Good commits are refused as invalid

**How it showed.** 600 restores in one commit, or 1,000 copies of a file of 260 blocks, were told to split themselves, which gives up their atomicity.

**The cause.** Only a change to a folder could be spilled. A plan that passed an entry's bound in any other way was refused.

**The fix.** Every plan that is too large is spilled. A spill leaves its copies and deletions of single files to jobs once the entry has enough. Puts need none, since they read nothing and the gateway cuts them into pieces.
A write to a client's transaction is still told to split itself, which costs it nothing, since its commit is what is atomic.

**The tests.** `TestHundredsOfRestoresAreOneCommit` and `TestAThousandCopiesOfAFileOfManyBlocksAreOneCommit`. The model's small pieces make such jobs too.

**The cost.** Entries apply differently than before.
