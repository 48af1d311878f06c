# Two writers won on one ETag in a branch

Found by: an independent tester (a model) of the clients and connectors.

**How it showed.** Both PUTs on one `If-Match` got 200, in 31 of 60 races, if the first wrote the same bytes again.

**Cause.** The condition on a branch's own file went by its blocks, and its ETag can change without them.

**Fix.** The condition is also that the path has not been written since, by `if_seen`. Copies onto themselves and deletes use the same.

**Cost.** The loser to a write with the same ETag gets 409, as it does outside a branch.

**Test.** `TestAConditionInATransactionFailsOnceTheETagAloneHasChanged`.
