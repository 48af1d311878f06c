# replica-and-two-copies-lost

**Found by** an independent tester (a model) of consensus, at de1d3e55.

**How it showed.** Of six machines, a voter and two others died together. The namespace never read again.

**Cause.** The two were most of its three notaries, and to name others needed their note too.

**Fix.** [Strict sets](bug-old-voter-old-notary.md) are chosen so that a running group bears a voter and two copies from six machines on, and a voter and three shards from seven.

**What cannot be fixed.** On fewer machines those losses leave two disks at most. If two could commit, and both then went back while the rest returned, nothing would be left of the commit, and nobody could tell.
Nor can two serve the newest version: they cannot tell dead notaries from a cut beyond which a later era commits, or the third voter with a copy of one of them.
So the group waits there until `node rm` names one of the dead. Its snapshots and numbered versions read meanwhile.
A namespace whose protection covers more than three losses gets no smaller *k* for that.

**Tests.** `TestWhatAStrictSetBearsGoesByTheMachines` and `TestAGroupGoesOnWithoutAVoterAndAllThatItsProtectionCovers`.

**Cost.** Up to seven machines a restart bears no silent node, on eight it bears one, and on nine two.

## Verdict: a chosen wait

A checker (a model) who had not written this read it against the test. The wait is the price of losing nothing, so it is now in the guarantees, and no longer listed as a bug.
`TestFiveMachinesWithoutAVoterAndTwoOthersWaitUntilOneReturns` replaces the expected failure: reads are `unavailable`, `status` says `GROUP_WAITING`, and with one machine back the next commit has the next number.
