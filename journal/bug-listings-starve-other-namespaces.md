# One lab's listings starved another's reads

Found by: an independent tester (a model) of the doors.

**How it showed.** Beside 300 jobs that listed one folder, small reads of a namespace on the same meta nodes took seconds, or failed.

**Cause.** A node's groups shared 16 workers and one queue, first come, first served.

**Fix.** A group's long queries get one more worker only while it has fewer than are left. The rest wait outside the queue, each with a timer that stands in for the queue's own refusal of what is overdue. In the tester's run no read failed, and they took 0.21 s on average, against 0.05 s on other nodes.

**What else was weighed.** A fixed half for each group would let two groups take all.

**Cost.** One namespace alone has 8 workers for long queries, and room for 4,096 that wait. Look-ups of files are not shared out, however many blocks those have.

**Test.** `TestOneGroupsLongJobsLeaveWorkersForOthers` in `internal/metadata/host`.
