# renewed-note-forgets-removals

**Found by** an independent tester (a model) of the core, by reading. Nobody showed it on real nodes.

**How it would show.** A notary that had lost its notes said so until the leader renewed them. It then confirmed that the group had removed nothing, so it stayed a faulty disk, and nobody knew.

**Cause.** A renewal had the last commit, and not the last removal.

**Fix.** The leader asks the rest of the set, and passes on the latest that any knows. The last commit would be a safe bound too, but a restarted replica may not know that this is committed, and would then read no snapshot.

The note of a commit no longer ends its doubt about removals.

**What is left.** Where machines run several nodes, the set may have none of those that record removals. Such a notary counts as one of the two faulty disks until the group's next removal.

**Test.** `TestARenewedNoteHasItsGroupsRemovals`.

**Cost.** One call to each member of the set, after a notary has lost both of its files.
