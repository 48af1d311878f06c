# A restart gave a revoked first key another hour

Found by an independent tester (a model) of the fix of [revoked-first-key-works-for-ever](bug-revoked-first-key-works-for-ever.md).

**How it showed.** Gateways that restarted together behind a cut took the revoked first admin key for another hour each time.

**Cause.** A gateway that had no word from the root counted its time of trust from its own start.

**Fix.** It saves the time of the root's last word in the file `word`, and counts from that (59c5bac3). With no sound record, or one from the future, it trusts nothing. The file replaces the time of the start.

**Test.** `TestAfterARestartWithoutTheRootTheFirstKeyOpensANamespaceOnlyOnAnotherGatewaysWord`.
