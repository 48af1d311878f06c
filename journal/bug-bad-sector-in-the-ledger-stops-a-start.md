# bad-sector-in-the-ledger-stops-a-start

**Found by** an independent tester (a model) of the core.

**How it showed.** The one sector with the bytes of `ledger` could not be read. The node ended at every start, and after a power cut on four machines no namespace served (P38).

**Cause.** An I/O error was borne only if the file's name gave it. Here the file opened, and the read failed.

**Fix.** That counts as a lost ledger too, as a wrong checksum does. The counter begins a new lineage, and the next save writes a new file.

**Test.** `TestALedgerThatOpensAndCannotBeReadBeginsANewLineage`, and the tester's script on ext4.

**Cost.** An error that would have passed costs the counter's evidence. The start is still a recovery.
