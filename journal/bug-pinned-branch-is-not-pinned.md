# `pinned` of a branch pinned nothing

Found by: an independent tester (a model) of suspected losses.

**How it showed.** Two reads in the block saw both sides of one write.

**Cause.** Any name was taken for a snapshot's.

**Fix.** A branch or a transaction is refused.

**Cost.** Such a program must read its files in one call.

**Test.** `test_what_has_no_versions_cannot_be_pinned` in `python/tests/test_one_version.py`.
