# A passing I/O error on the ledger made a sound disk look old at each change of build

**Found by** a tester (a model) of [the fix that caused it](bug-unreadable-inode-still-stops-a-start.md). It was never released.

**How it showed.** The name `ledger` of a running node gave `EIO` for three seconds, before `upgrade finish`. At each later step back to de1d3e55 or forward, the node joined as a new incarnation and set its replicas aside. No data was lost.

**Cause.** The save that met the error gave the ledger a stand-in for good, and counted on there in the same lineage. de1d3e55 knows no stand-ins, so each build read a ledger that the other had left behind.

**Fix.** A renaming makes no stand-in for `EIO`, as before that fix. The save fails and is tried again. A start that cannot read the ledger still makes one, and begins a new lineage, which no watcher compares with the old.

**Not tried.** A new lineage whenever a stand-in is made. It would also cover a ledger whose inode truly rots under a running node, is mended by an fsck, and is then read by de1d3e55. But it changes the witness, and gives up the counter's evidence for an error that may pass.

**Cost.** While a lasting `EIO` keeps a running node from saving its ledger, its counter stands still, until a restart.

**Test.** `TestAnErrorThatPassesWhileTheLedgerIsSavedLeavesItUnderItsOwnName`. Its first form passed without the fix, since it also failed the renaming onto the stand-in.
