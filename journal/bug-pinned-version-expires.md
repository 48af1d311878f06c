# A pinned version expired

Found by: an independent tester (a model) of Python and fsspec.

**How it showed.** A read in the block was `NotFound`, after one lost renewal, or after a limit was set.

**Cause.** The wait for a renewal outlasted the hold, and a namespace with no limit got no hold.

**Fix.** No renewal waits long for the one before, in any transaction, and `pinned` always holds.

**What else was weighed.** Single calls still hold only where versions expire, or each would write to the log. A limit that is set during one fails it loudly.

**Cost.** Two entries of the log for each `pinned`.

**Test.** `test_a_renewal_that_gets_no_answer_holds_up_no_other` and `test_a_pin_holds_its_version_before_there_is_any_limit` in `python/tests/test_one_version.py`.
