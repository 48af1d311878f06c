# Three blind spots in the tests

Three of ten bugs that were planted from outside passed every test. Each lay where the tests were too small. For each kind we planted a bug
of our own, and ran the tests before and after making them larger.

| test | planted bug | before | after | cost |
| --- | --- | --- | --- | --- |
| the namespace's model | a staged commit that loses to its own twin, with the same idempotency key, is told `conflict` | 200 seeds pass | seeds 1068, 1205, 1946, … fail | 260 CPU-seconds for 10,000 seeds; the race detector still takes 200 |
| the store's crash tests | copies that end a segment are not synced | the whole package passes | `TestPowerLossWhileARewriteFillsSegmentsLosesNothing` fails | 3 s |
| the simulation | a snapshot drops the row between two chunks | seeds 17 to 64 pass | 4 of those 48 fail | 2.6 CPU-seconds a seed before, 3.3 after |

The store's new test rewrites 38 MB, so that copies fill the rest of one segment and the whole of another. It loses power only where a segment begins or goes,
since each loss clones the disk.

Every eighth simulation is heavy: it has the smallest log, and one more namespace, which commits 3,000 files at a time. The first 16 seeds trimmed a log 45 times and
sent 3 snapshots of several chunks; now it is 238 and 8. `make test` fails if either count is 0.

**What we guessed wrong.** The old simulations were not wholly blind. A seed could draw large commits by luck, and seed 5 catches the dropped row too, though only as a stall.

Four more planted bugs passed the enlarged test of their kind too. We think that other code makes up for each, and have not shown it: a store's batch that
claims the copies beyond a segment's end; a log that does not carry entries forward for a follower; a folder's claim checked without expired files; and a
long transaction that is not failed at once by a commit to a folder that it has claimed.

**A breach on the way.** On a machine with a load of 250, two runs of `test/promises` each found one commit that was called `unavailable` and was applied. Both calls had
deadlines of a few milliseconds. The client took an attempt whose time was already up for unsent, yet handed it to the transport, and the checker's
transport delivers some requests late. It is no longer handed over (`TestAnAttemptWhoseTimeIsUpIsEitherNotHandedOverOrInDoubt`). That is our reading: the record does not say which requests were late.
