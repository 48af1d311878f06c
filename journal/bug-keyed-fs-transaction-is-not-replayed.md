# A keyed `fs.transaction` that began with `put` or `cp` was not replayed

Found by: an independent tester (a model) of the clients and connectors.

**How it showed.** Its repeat was told to use a new key, that there was nothing to copy, or that it had been aborted.

**Cause.** [An earlier fix](bug-keyed-transaction-reads-another-namespace-in-the-past.md) swaps in the keyed transaction at the first write. `put` and `cp` look before they write, and the swap aborted the transaction that open files were read from.

**Fix.** They announce their write first, as `rm` and `mv` do. The transaction that is replaced lives to the block's end.

**Cost.** None.

**Test.** `test_so_is_one_that_begins_with_a_look`.
