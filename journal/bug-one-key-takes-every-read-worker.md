# One key's listings of many namespaces took every read worker

Found by: an independent tester (a model) of the clients and connectors, as a lead. It was shown on the workers' queue in simulated time, and not on running nodes.

**How it showed.** While one key had long reads in many namespaces of a node, another key's listing and every lookup waited for a worker.

**Cause.** [A key's share](bug-listings-starve-other-namespaces.md) was counted in each namespace apart. Five namespaces took 8, 4, 2, 1 and 1 of the 16, and each further one's first job went into the queue.

**Fix.** A key's long jobs in all namespaces together get 14. At that limit its next place goes to the namespace with the fewest, so that its own quiet ones do not wait for the backlog.

**Cost.** One key has 14 such reads under way on a node, where it had 16. Queries name their key only from level 2 on.

**Test.** `TestOneKeysLongJobsInManyGroupsLeaveWorkersForOthers`.

## Two keys

Two keys together could still take all 16 (`two-keys-take-every-read-worker`). The 14 are now for all keys together. A key that has none may take the fifteenth, and the last is left to lookups.
A place that comes free goes to the key with the fewest. That costs a sort of those who wait, only while the limit is reached. Queries that name no key, such as upkeep's, are bounded as before.
The tests are `TestTwoKeysLongJobsInManyGroupsLeaveWorkersForOthers` and `TestTheLongJobsOfAnyNumberOfKeysLeaveAWorkerForLookupsAndTakeTurns`.
