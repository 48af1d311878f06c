# The first admin key worked for ever behind a cut

Found by: an independent tester (a model) of suspected losses.

**How it showed.** Long after `--trust-for`, and after a restart, the revoked key deleted files at gateways that were cut off.

**Cause.** It was exempt from the lapse, as if it were the token. But its secret is in every config that `varve config` has written.

**Fix.** It opens no namespace once the time is over, for an import either. It can still ask for `status` and give orders about nodes, since a waiting root is freed that way. Those orders are checked at the root.

**Other ways, and wrong guesses.** To exempt it while the map shows no other admin would miss a cut that began before its successor was made.

**Cost.** After an hour without the root, no key reads or writes.

**Test.** `TestAGatewayOpensNoNamespaceAfterAnHourWithoutTheRootOrARestart`, which had asserted the exemption.
