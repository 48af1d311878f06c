# New bug. Python loses writes in a transaction, or commits a part of one

| how it showed | cause | fix | test, in `test_mishaps.py` |
| --- | --- | --- | --- |
| After a `Conflict`, a second `with txn:` ended well and committed nothing. | One flag meant both "stop renewing" and "has ended". | They are two. | `test_a_second_block_commits_a_transaction_that_had_lost` |
| An inner `with fs.transaction` committed the outer one's writes, though that then failed. | fsspec gives both the same object. | Nesting is `Invalid`. | `test_an_inner_block_does_not_commit_the_outer_transaction` |
| A forked child's write inside `fs.transaction` succeeded, and was never committed. | The parent commits only a transaction that it knows to have been written. | The write is `Invalid` unless the parent had written before the fork. | `test_a_forked_child_s_write_to_a_transaction_is_committed_or_refused` |

**Cost.** Those two uses are now refused.
