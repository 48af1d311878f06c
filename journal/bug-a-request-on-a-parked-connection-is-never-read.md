# A request on a parked connection was never read

Found by: an independent tester (a model) of the doors.

**How it showed.** It had no answer until another connection spoke.

**Cause.** The poller's bell could be left armed, and ring just before Go began to listen. To arm it again does not ring again.

**Fix.** The poller looks at the bell after arming it.

**Cost.** One more system call each time that a quiet poller goes to sleep.

**Test.** `TestABellThatRangBeforeTheWaitIsHeard` in `internal/base/socket`.
