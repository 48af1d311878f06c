# A recovered root forgot that a backup was given up

Found by: an independent tester (a model) of the operator's tools.

**How it showed.** Of four nodes the only keeper was off, a snapshot was made, and the other three were lost. Neither recovery needed `--force`, and the snapshot was gone.

**Cause.** The keeper's map was the only one left, and it was the one node never to have heard of the lack.

**Fix.** The new root's first map marks a backup as incomplete if all its candidates lie in one zone or machine. A namespace that still runs clears that by itself.

**Other ways, and wrong guesses.** To doubt only a keeper that has restarted would miss one that was cut off.

**Cost.** In such a cluster, `ns recover` after `root recover` needs `--force` even if the backup was current. The keeper cannot tell a cut from the others' death.

**Test.** `TestARootThatIsRecoveredOnTheOnlyKeeperDoubtsItsBackup`.
