# slow-syncs-stop-fresh-reads-and-puts

**Found by** an independent tester (a model) of the core.

**How it showed.** On eight machines whose stores took 4 s to sync, fresh reads and commits all but stopped, in idle namespaces too. de1d3e55 answered at once.

**Cause.** From eight machines a fresh read needs a notary. It shared the notes of commits, and so waited behind its replica's last note, the last call to that notary, and the notary's two syncs.

**Fix.** A read needs only to hear that the notary knows of no later start or era. Once a note has been out for a tick, reads ask just that, by a message of their own which changes nothing and is answered from memory (`model/look.pml`).
It covers a notary's slow disk, and replaces the note for those reads. In the tester's script `ls` now takes at most 0.2 s.

Commits are in [their own entry](bug-slow-notaries-leave-commits-unknown.md).

**Tests.** `TestAFreshReadWaitsForNoNotarysDisk` and `TestALookIsRefusedIfItRestsOnAStartThatIsOvertaken`.

**Cost.** None while notes take under 50 ms. Beyond that, one more call to each notary for the reads that wait.
