# A large upload was written twice

Found by: an independent tester (a model) who timed 120cca21 beside MinIO.

**How it showed.** One request of over about 4.3 GiB had all its shards written twice, and took twice as long. The bytes were right.

**Cause.** `transferTime` multiplied bytes by nanoseconds before it divided. That overflows at 8.6 GiB, and the time for stragglers is that of twice the upload. The last stores got a negative time to answer.

**Fix.** It divides first.

**The whole kind.** A scan with Go's type checker listed, in `internal` and `client`, every product of two integers of which neither is a small constant, every sum of 32-bit sizes or of milliseconds, and every size or time that is cut to 32 bits.
There were about 270. Most are bounded at sight by a block's 64 MiB, a segment, or a count of nodes, and the rest were read. Two more could overflow:

| where | when | then |
| --- | --- | --- |
| a store's pacing of large writes | one write takes 2.4 hours, as in a paused process | its best time turns negative, and later large writes rest although the disk has no queue |
| the time left for repair, in `status` and the console | a billion packs, at one in ten seconds | a negative time is printed |

Both are now capped. Three others have the same form as `transferTime`, and are left: they get at most one step of a transfer, a scrub or a move.

**Tests.** `TestTheLastStoreOfALargeUploadHasTimeToAnswer`, `TestAWriteThatWasPausedForHoursSlowsNoLaterOnes`, `TestTheTimeLeftOfARepairThatHasAllButStalledIsADuration`.
