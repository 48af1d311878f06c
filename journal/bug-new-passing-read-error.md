# Bug. A read error that passes condemns a replica

**How it showed.** A disk failed its reads for a moment while the tables were being scrubbed. Each file that the scrub met then counted as damaged, so its replica stopped for good, or all the node's tables were to be set aside.
One fault of shared storage could do that to every replica of a group.

**The cause.** Two failures, 100 ms apart, were taken for a [bad sector](bug-14-bad-sector.md).

**The fix.** A file is damaged only once scrubs have failed to read it for two minutes, with no success between. A scrub that meets such an error goes on to the other files, and is repeated after that time.

**The test.** `TestAReadErrorThatPassesCostsNoReplica` failed without the fix. `TestAScrubWaitsForAReadErrorToLast` guards the other side.

**The cost.** A real bad sector is mended two minutes later. An error that lasts longer than that and then passes still counts as one.
