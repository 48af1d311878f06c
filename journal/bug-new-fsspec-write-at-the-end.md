# New bug. A write that meets the end of `fs.transaction` is lost

**How it showed.** One thread wrote while another ended the transaction. The write returned, and was never committed.

**Cause.** fsspec asks whether a transaction is open, and then for the transaction. If it has ended between the two, that makes a new one, which nobody commits.

**Fix.** The write is refused, or made by itself if the end came first.
The first fix missed `fs.open`, where fsspec asks once more and left the file to such a transaction: its `close` returned and published nothing. The file system now enters the file itself.
That fix also refused reads, which are now answered from outside the transaction.

**Tests.** In `python/tests/test_second_tries.py`: `test_a_write_that_meets_the_end_of_its_transaction_is_applied_or_refused`, `test_a_file_that_is_opened_as_its_transaction_ends_is_published_or_refused` and `test_a_read_that_meets_the_end_of_a_transaction_is_answered`.

**Cost.** None.
