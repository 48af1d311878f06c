# lone-voter-copies

**Found by** a reader (a model) of the limits, at de1d3e55. It stays open below four machines.

**How it showed.** Two processes that ran from copies of a group's only disk each committed.

**Cause.** A lone voter decided without a word to anyone.

**Fix.** With `--single-voter`, on four or more machines, it names a [strict set](bug-old-voter-old-notary.md) and asks that at each start. The notaries refuse the earlier process, which then finds that it lacks commits.

**What is left.** On one machine nobody could tell the copies apart. On two or three a weaker set might, and was not tried.

**Tests.** `TestALoneVoterWithASetDecidesNothingOnceItsCopyHasRun`. `TestTwoCopiesOfALoneVoterDoNotBothServe` shows what is left.

**Cost.** Each of its commits waits for two notaries or more, and its restart waits as any group's does.
