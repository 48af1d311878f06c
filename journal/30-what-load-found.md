# What real load found that light load did not

`make test` runs the tests of healing in `test/ordeal` beside a fiftieth of `publish.json`, with 16 namespaces. They all passed. The promise is for half of what the cluster can carry, so we
measured that and ran them again, with 200 namespaces and 3% of the preload.

- On 32 cores, 12 nodes hold `publish.json` at load 0.6 (5,790 commits a second, p99 39 ms, re-coding one second behind) and not at 0.8. Five tests ran there at 0.4: the two zones, the space, both
  restarts in turn, and damaged logs. One at a time, all 23 would take over an hour.
- So all 23 ran on twelve machines of eight cores, each at half of the lowest load that failed to hold on that very machine: 0.05 or 0.1.

Two failed, and both were the system's fault.

**A node ended with "concurrent map writes".** A store reports its faulty shards for several namespaces at once, and those calls shared a map. With few namespaces a cut segment seldom touched two at
the same moment. The map is now guarded. Ten of the tests were then run against binaries built with the race detector, which found nothing more.

**A node ended with "lock held by current process".** A table was cut short, the tables failed, and the node closed them in order to set them aside. Something was still waiting inside Pebble after
15 seconds, so they stayed locked, and the node's next life could not open the folder. We guessed that it waited for a flush, which failed tables refuse. That can happen, but the likelier cause
is a large entry that went on reading the cut table, at 100 ms a read (entry 33). Tables that cannot be closed are now fenced off from their folder and give up its lock, as the end of a process would have it. What they hold of memory stays until the process ends.
The fence has a unit test. The failure came in one run and not in four more after the fix, so those runs do not show that the fence was reached.

Two more came from elsewhere. A unit test failed once because a replica that had stopped for good kept its entries in the shared log, which was then full for every other group; such entries no longer count
against the limit. And the tests lent ports from 16384 up, which those machines' kernels also give to outgoing connections, so many first attempts never started a cluster.

**Power loss.** On eleven machines at 1,980 commits a second: one lost power, another was destroyed, and 21 s later the ten that were left all lost power within a few seconds of each other. Commits were back 9 s after the first of those, with
no operator. No answer was wrong, all 139,322 paths read back, 200 audits were clean, and no digests differed.

## The full preload, and three flaws behind two flaky unit tests

**A lone repair missed every turn.** With a million files, a wiped node leaves a backlog of minutes. A store served batches of one rank oldest first, and sent back what had waited 4 s. So a
namespace with one degraded pack got its turn only by luck: a forced race needed four set-ups and then two, where it needs one with little data. A lone job now passes the pages of its rank.

**A slow voter was never compared.** `TestReplicasAgreeUnderLoad…` failed about one run in eight on a busy machine. Each checkpoint called off the hashing of the one before, and a leader waited only for its own.
Once hashing took longer than `--compare-every`, no digests were ever compared, and nothing said so. A leader now waits, for a period or a minute, while any voter hashes. A test with slowed followers failed before and passes now.

**A follower's log could pass its limit.** `TestLogStaysBounded…` failed once, and in about one run of twenty with eight copies on four cores. There were three causes, and our first fix, for the first, did not end the failures.

- A follower that was held up took many appends in one turn, each judged by a queue that none had reached yet.
- A log that is full of *uncommitted* entries must take more. That exception also applied while entries only waited to be applied, and for as long as the reclaimer then slept.
- A leader that has outrun a follower's snapshot stretches its log, as documented. The test is older than that. It now has a half in which followers keep pace and no exception is made, and a half with the old load that excuses only such a leader.

After the fixes it passed 102 runs of 102 under the same stress.

**Degraded packs waited for a new node's share.** Two tests of empty disks failed with the full preload, three at a time on one saturated machine: after six minutes, 47 and 30 packs were still degraded, and no log said a word.
In both, a second disk had been wiped while the first one's successor was still getting its share. A pass steps over packs that another pass's crew has taken, and leaves them to the next count. But no count began while any pass was due, and a
pass for a share waits behind everything else in the cluster. So the least urgent work held up the most urgent. Now a count follows each pass at once. We found this by reading, since the clusters were gone; a unit test shows the hole, and the logs fit it.

**And then they rested.** The same test passed on the next run, but we caught it standing still for over two minutes with 76 packs degraded. Their jobs had twice missed their turn at the busiest store. That counted as a fruitless pass, which rests four
times as long as it took, and it healed when that rest ended. Jobs that were never begun have cost nothing, so they are now only postponed, and are sent again at once.

**All 23 with the full preload.** Each ran on a machine of eight cores, at half of the lowest load that failed to hold there (0.05 or 0.1), with `-ordeal.stretch` from 8 to 20, chosen beforehand for slower machines. The one of damaged logs
ran on the 32-core machine instead, beside the two that had failed, with the settings under which they had failed. All passed, and no answer was wrong; one had to be stopped and begun again (journal 32). After three nodes of a zone were destroyed,
full protection took 63 s, and 197 s after three more; 1,619,885 files of 21,860 versions read back. They ran at 8dc104a, those of old disks at 3700507, and two at 09b26f7.

They judge answers and not latency, and the p99 over a run with faults was up to 22 s. One had 187 s. Its disk had come within 4 GiB of the reserve, where stores empty their trash at once and rewrite segments harder; we take that to have used up
the processor, but did not profile it. Nothing was refused.

**A forgotten shard that was not mended.** In one `make test` at d4042ee, `TestAStoresDamagedFilesAreMendedUnasked` (a stopped store, flipped bits) failed: 90 s after the start a row still
named a shard that the store did not list. We suspected that day's changes to repair, and were wrong. The log had the clue: the store had eight large files, all spoiled, and reported seven.
That fits one flip in the eighth's record in the log, and another in its file's header. The start adopted only files whose header it could read, so this one got no row. Scrubbing walks the rows and
never saw it, and the roll call asked only whether the file existed. The pack stayed short of a shard with nobody knowing, and the file would never have been erased. A log that was cut at the
end of a record had the same effect on sound files, since adoption ran only after visible damage. Now every start adopts every file in `large`, going by its length if need be.
`TestALargeShardThatHasLostItsRecordIsStillListedAndScrubbed` has six such cases, of which five failed before.
