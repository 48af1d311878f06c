# One key's listings of many namespaces took every read worker

Found by: an independent tester (a model) of the clients and connectors, as a lead. It was shown on the workers' queue in simulated time, and not on running nodes.

**How it showed.** While one key had long reads in many namespaces of a node, another key's listing and every lookup waited for a worker.

**Cause.** [A key's share](bug-listings-starve-other-namespaces.md) was counted in each namespace apart. Five namespaces took 8, 4, 2, 1 and 1 of the 16, and each further one's first job went into the queue.

**Fix.** A key's long jobs in all namespaces together get 14. At that limit its next place goes to the namespace with the fewest, so that its own quiet ones do not wait for the backlog.

**Cost.** One key has 14 such reads under way on a node, where it had 16. Two keys together can still take all, which is open as `two-keys-take-every-read-worker`, and which `TestTwoKeysLongJobsInManyGroupsLeaveWorkersForOthers` expects. Queries name their key only from level 2 on.

**Test.** `TestOneKeysLongJobsInManyGroupsLeaveWorkersForOthers`.
