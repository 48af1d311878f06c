# 364. Checking the new features, and what is still owed

Shorter waits, long histories, the fleet's routine, large files, sharing and following were built side by side, and then read by testers who had not written them. This says how far the checks got.

## What the testers found

| find | now |
| --- | --- |
| [Balancing and draining moved all of a pack's shards unread](bug-balancing-moves-every-shard-unread.md) | Fixed, also where a move is interrupted. |
| [A mirror dropped history after its source's retention was raised](bug-skip-trusts-a-raised-retention.md) | Fixed. |
| [A folder's snapshot passed for a whole tree](bug-folder-snapshot-passes-for-whole.md), so a sync deleted local files | Fixed. |
| [A limited key was told of other folders](bug-limited-key-told-of-others.md) | Fixed. |
| [A key inherits by its name](bug-key-inherits-by-its-name.md) | Fixed. |
| [A copy is called damaged for its neighbour](bug-copy-damaged-by-a-neighbour.md) | Narrower, and open. |

## What is owed

- **The 3,000 seeds and the mutants.** About 120 seeds from 74000001 on passed at 2c33d37b, before the last fix of draining, and some hundreds on earlier commits. A seed now costs 12 s of CPU.
  At ded8852f, 741 of 742 from 74000200 on passed. **Seed 74000545 fails**: two groups are still degraded 90 s after the faults have ended. Its cause is unknown.
  Only new mutants were run. Two new ones that survived were dropped, `batch-ignores-the-gate` survived 40 seeds, and `miss-writes-during-a-recount` was not run again after its test was sharpened. Seed 73000136 was interrupted.
- **`make promise-check`**, and the scripts of fixed bugs. Mirrors have no requests in the simulation. Appends, limited keys, labels and reviews [now have](456-new-requests-in-the-checker.md).
- **A whole `make test` on a quiet machine.** The host withheld up to 60% of this one's time. At fe88e4d3 three tests failed under the race detector, none of them for a data race:
  - `TestALargeCommitGetsNoVersionUnlessItsFoldLeavesRoomForDeleting` ran out of time, as in the run before, and then passed 3 of 3. Without the detector it takes the same CPU as at c8990491.
  - `TestALargeWriteThatCannotAskAgainIsAnsweredThoughItsReadingCrawls` timed out in its set-up, and then passed 6 of 6.
  - `TestAPassDoesNotEndARaiseIfAStoreWasDeclaredDeadAndCameBackBetweenItsPages` found one page, perhaps since a round that timed out had been applied. It then passed 30 of 30.

  Starvation is inferred for all three. The race stage now runs six parts at once, and not ten.

## Leads that have no test

- `years.json` stalled for 15 s after three minutes with the default life of transactions, and `hot.json` after four. That is when level 2's places run out, so the cluster's level should be checked first.
- Backups do not shrink after thinning.
- Several tests of consensus now run at level 3 alone, and the mixed load no longer checks a plain `--keep-for`.
