# lone-voter-copies

**Found by** a reader (a model) of the limits, at de1d3e55. It stays open on one machine or two.

**How it showed.** Two processes that ran from copies of a group's only disk each committed.

**Cause.** A lone voter decided without a word to anyone.

**Fix.** With `--single-voter`, on four or more machines, it names a [strict set](bug-old-voter-old-notary.md) and asks that at each start. The notaries refuse the earlier process, which then finds that it lacks commits.

On three machines it names a set that bears one faulty disk, which is the copy. A commit needs one of the other two machines, and a start hears both.

**What no rule mends.** On one machine nobody could tell the copies apart. On two, the voter must go on when the other machine is lost (P2, P36), and a copy that has restarted beside that machine must go on too (P38).
An original that is cut off sees just that loss, so both commit.

**Tests.** `TestALoneVoterWithASetDecidesNothingOnceItsCopyHasRun`, `TestALoneVoterOnThreeMachinesBearsTheLossOfOneAndIsStoppedByItsCopy`, and two `TestOnThreeMachinesASingleVoter…` in `internal/node`. `TestTwoCopiesOfALoneVoterDoNotBothServe` shows what is left.

**Cost.** Each of its commits waits for a notary on three machines, and for two or more on more. Its restart waits as any group's does, so on three machines for both others or `node rm`. It stops while both are away.

## Verdict: no design prevents it

A checker (a model) who had not written this read the reason against the code and the test. It holds on one machine and on two. So the promises end here, and it is no longer listed as a bug.
`TestEachCopyOfALoneVoterHasWhatWasCommittedBeforeItWasCopied` replaces the expected failure.
