# New bug. A large write to a branch that is made anew succeeds with a part missing

**Found by** an independent tester of the core, in plain use.

**How it showed.** While `put -r` wrote 3,000 files to a branch, that was deleted and created again. It exited 0, and the branch had 2,000.

**Cause.** A write of over 1,000 changes goes in parts, and each goes to the branch that has the name then.

**Fix.** The Go and Python libraries ask for the branch's ID before the first part and after the last. If it is gone or another, the write is `unknown`, as when a later part fails. The later parts are then in the new branch, as any write to its name would be. A tester of the fix found that a branch of a later namespace of the same name can have the same ID, so in Python both questions are now held to one namespace, as they are in Go. Python's later parts may still be written there, which is then `Unknown`.

**Tests.** `TestAWriteInPartsNoticesThatItsBranchWasMadeAnew`, and `test_a_write_in_parts_notices_that_its_branch_was_made_anew`.

**Cost.** Two more requests for such a write. It is also `unknown` if the branch is merged between its last part and the question.
