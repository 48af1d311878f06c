# A move in a transaction left S3's folder markers behind

Found by: an independent tester (a model) of the fixes to the clients.

**How it showed.** An S3 tool had made `s/`, `s/a` and the empty folder `s/e/`. After `fs.mv` of `s` in a transaction, S3 still listed `s/` and `s/e/`.

**Cause.** Where a transaction might have an idempotency key, `mv` moved each listed file by itself, and no listing has markers. That was [only so that a repeat matched](bug-keyed-repeat-across-the-upgrade-is-invalid.md) a first run by de1d3e55's Python.

**Fix.** That case (`may_have_key`) is deleted. A folder moves as one change everywhere.

**Cost.** 120cca21's Python moved each file too. A keyed job that it ran, and that this library repeats, is refused as having other contents, and is told that the same job is done. Nothing is applied.

**Test.** `test_a_folder_that_moves_in_a_transaction_takes_its_markers`. It takes the place of the bug's script, and of `test_a_folder_is_moved_as_the_last_release_moved_it`, which held the deleted case.
