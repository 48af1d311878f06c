# A removal that found nothing deleted another's file

Found by: an independent tester (a model) of the fixes to the clients.

**How it showed.** On a branch, `fs.rm` raised `FileNotFoundError`, and a put that was acknowledged meanwhile was gone: 40 times in 150. No release had it.

**Cause.** To make the deletion of an absent path a write that can conflict, the library looked, and then deleted with no condition. That race was seen and wrongly judged harmless, since the caller had asked for a deletion.

**Fix.** The deletion has `if_seen` of an absent file, which a gateway now takes beside `missing_ok`. An absent folder of a branch is not claimed.

**What else was weighed.** `if_version` would also keep `ours` from answering the conflict.

**Cost.** None.

**Test.** `test_a_removal_that_finds_nothing_deletes_nothing`.
