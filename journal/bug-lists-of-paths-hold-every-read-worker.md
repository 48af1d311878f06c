# Lists of paths held every read worker

Found by: an independent tester (a model) of the doors.

**How it showed.** 24 requests that each named one large file 1,000 times made another namespace's reads fail.

**Cause.** Each name hashed all the file's blocks, and one namespace could take every worker.

**Fix.** A path is looked up once in a request, and [the workers are shared](bug-listings-starve-other-namespaces.md). The neighbour's reads then took 0.02 s, as on other nodes.

**What else was weighed.** The answer cannot end early as a page does, since it must be of one moment.

**Cost.** A list of 1,000 different large files still takes seconds of its own namespace's share.

**Test.** `TestOneGroupsLongJobsLeaveWorkersForOthers`. The single look-up changes only the time, and has no test of its own.
