# A notary with damaged notes answered as if it had noted nothing

Found by: an independent tester (a model) of consensus.

**How it showed.** On four nodes, A and B acknowledged a commit without C. A was cut off, B came back old, and the notary restarted with a flipped bit in the newer of its two files. B and C went on without the commit (P1, P94, R23).

**Cause.** The files were written in turn, so only one had the newest note. A file that failed its checksum was passed over, since a write that a power cut has torn looks the same.

**Options.** Only the last was built.

| option | verdict |
| --- | --- |
| Answer all the same, and count it as one of the faults. | That is the bug, for as long as a set bears only one. |
| Abstain after any bad checksum. | Every power cut during a note would cost notaries. |
| Two copies in one file, with one sync. | A file that is spoiled as a whole still looks torn. |
| **Answer once both files have the note.** | One bad file loses nothing, and two are never a torn write. |

**Fix.** With that, a notary that finds neither file whole knows that it has lost notes. It records so, as a note of group 0, and answers "cannot tell" for each group until it has noted an entry of it. That is the answer which
it already gave for a deleted group, so no format changes and older builds heed it. Nobody passes over a voter on that word, and no recovery counts on it.

An idle or sound group sends no note. So leaders ask their notaries about such a loss, within 5 s of a change of nodes or leaders and else every ten minutes, and renew what is missing.
They first prove by a fresh read that they lead. My first version did not, and a leader that woke from a pause would have renewed too little.

**Cost.** A note takes two syncs in turn where it took one, so a commit that lacks a voter is one sync slower. A notary is waited for 20 s, where it was 15.

**Still open.** A notary that goes back to an old image unnoticed is believed. One that has lost both files has also forgotten which starts it refuses, and takes a note that was long on its way for a renewal.

**Test.** `TestOneHarmedFileCostsANotaryNothingAndWithTwoItSaysThatItCannotTell`, and the three that follow it in `internal/metadata/consensus/twin_test.go`.
