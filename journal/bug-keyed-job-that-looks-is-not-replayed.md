# Past retention, a keyed `fs.transaction` that looked first was not replayed

**Superseded.** From level 3 on, a repeat whose base has expired is [refused at its beginning](338-a-late-repeat-is-refused-at-its-beginning.md). What this entry says of such a repeat is level 2's.

Found by: an independent tester (a model) of the clients and connectors, as `keyed-fs-transaction-that-reads-first-is-not-replayed` and a part of `keyed-job-that-moves-is-not-replayed`. **A part is still open.**

**How it showed.** Once the version that its first run began at had expired, the repeat got `NoSuchFile` or `FileExistsError`, if it read before it wrote, or moved a file.

**Cause.** A read begins a transaction without the key, which was kept unless the key's began earlier. And `mv` and `cp` raised for an absent source before the log could excuse it.

**Fix.** The key's transaction is taken if it begins at the same version too, unless the job has been forked or pickled by then: a tester (a model) showed that the workers of a first run otherwise read the other transaction, and missed the job's writes (`python/tests/test_keyed_workers.py`). In a transaction, the copy or move of one absent name is sent, and the log refuses or excuses it.

**Still open.** Past retention, a repeat is refused if it removes a file with `recursive=True`, removes by a pattern, or copies or moves anything but one file: [it asks for other changes](bug-keyed-job-that-deletes-is-not-replayed.md).
So it is if a commit, a fork or a pickling comes between its first read and its first write, since the client cannot tell it from a first run, which must keep its base. Nothing is applied. No fix was tried for these.

**Cost.** One more request for such a copy that fails.

**Tests.** `test_so_is_one_that_reads_first…` and `test_so_is_one_that_moves_a_file` in `python/tests/test_repeated_jobs.py`. `test/cases/testdata/keyed-job-that-looks-is-not-replayed.py` expects the rest.
