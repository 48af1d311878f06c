# No command told of a recovery's loss if its gateway had died

Found by: an independent tester (a model) of the operator's tools.

**How it showed.** The gateway of `ns recover` died after the heir was made. The repeat said only that no recovery was needed, so nobody learned of the lost commit (P140).

**Cause.** The refusal did not look at earlier recoveries.

**Fix.** It retells the loss of the last one, or says that there may be one if the namespace cannot answer yet.

**Other ways.** To answer the repeat with success would hide that an order for a sound namespace did nothing.

**Cost.** One query for a refused recovery.

**Test.** `TestTheRepeatOfAFinishedRecoveryTellsOfItsLoss`.
