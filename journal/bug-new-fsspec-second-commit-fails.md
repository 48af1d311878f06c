# New bug. An fsspec call of two commits says "nothing was applied" after the first

**Found by** an independent tester of the clients, in plain use.

**How it showed.** A move between namespaces raised `Denied` or `Conflict` after it had replaced its destination. So did any call that wrote to two namespaces or refs.

**Cause.** The second commit's error was passed on as it was.

**Fix.** Once one commit has succeeded, a failure is `Unknown`, and says where the call has written.

**Tests.** `test_a_call_of_two_commits_does_not_say_that_nothing_was_applied`. `test_a_move_of_an_uncommitted_file_deletes_only_what_it_has_copied` had expected the wrong answer. It now expects this one, with the same condition in it, and checks the files as before.

**Cost.** None.
