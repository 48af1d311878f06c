# two-old-after-all-three

**Found by** an independent tester (a model) of the notaries' rules, at de1d3e55.

**How it showed.** On twelve machines all three voters took a commit. Two came back on images, and the third stayed down. The two went on without the commit.

**Cause.** A commit that every voter had taken needed no note, so the notaries could not tell this from a power cut.

**Fix.** [Strict sets](bug-old-voter-old-notary.md): where a restart can pass over a voter, the voters alone decide nothing.

**Tests.** `TestTwoOldVotersWaitForTheThirdThoughAllThreeHadTakenTheCommit` and `TestTwoOldVotersLoseNoCommitThatAllThreeTook`.

**Cost.** From eight machines on, a second round trip for every commit and fresh read.
