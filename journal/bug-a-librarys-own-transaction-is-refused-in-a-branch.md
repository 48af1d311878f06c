# A library's own `fs.transaction` was refused in a branch

Found by: two independent testers (models), with PyTorch Lightning.

**How it showed.** Training into a branch or a `txn.url(…)` died at its first checkpoint, with "would outlive an abort of fs.transaction".

**Cause.** Lightning wraps each save in `fs.transaction`, and `locate` refused every write to a ref in one.

**Fix.** Whole files are held back, and written when the block ends well. [Entry 339](339-fs-transaction-holds-files-back-for-a-branch.md) has the options and the limits.

**Tests.** `python/tests/test_held_files.py`. `pipe` and `open` have left the cases of `test_a_write_that_would_outlive_the_abort_of_a_transaction_is_refused`. For them, `test_files_arrive_if_and_when_the_block_ends_well` checks that an abort leaves nothing.
