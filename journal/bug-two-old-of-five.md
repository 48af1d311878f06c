# two-old-of-five

**Found by** an independent tester (a model) of consensus, at de1d3e55.

**How it showed.** Three voters of five, on five machines, committed. One was cut off, and two came back on images. The four went on without the commit.

**Cause.** The voters were their own notaries, so the notes went back with the logs, and a restart needed only three of them.

**Fix.** [Strict sets](bug-old-voter-old-notary.md). On five machines a commit may lie on three disks, so a restart that no leader vouches for hears all five.

**Test.** `TestTwoOldVotersOfFiveOnFiveMachinesHideNoCommit`.

**Cost.** That of strict sets.
