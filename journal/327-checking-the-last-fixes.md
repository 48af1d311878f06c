# 327. Checking the last fixes

All testers and readers named here are models that wrote none of the code that they checked. This is about the commits after 57c086af.

## What the testers found

Three testers of 57c086af found 19 bugs: five in the core, nine in the clients and five in mirrors. Two were losses, both of a store that erased what its start could not read
([a passing error](bug-passing-read-error-at-a-start-erases-shards.md), [an `fsck`](bug-segment-that-fsck-brings-back-is-erased.md)). Random faults showed none of the 19: about 490,000 recorded requests under faults had no breach, nor had 160,000 through rolling upgrades.

Five testers of the fixes found 22 more, and about half of those were a fix's own harm. The worst were [an upgrade that filled the disks](bug-finish-widens-moved-files-until-the-disks-are-full.md), for the second time, and forked workers of a keyed job that read old bytes.
Each fix to the replay of keyed jobs past retention broke another such job, three times running. The last mends of that, and the store's last three, have had no tester or a short one.

A reader of the changed tests found one that demanded a bad outcome, and four that had been eased: two in `lab/faults`, one in `lab/disaster`, and the histories across the upgrade. All were made strict again. A second read up to 539c3806, and found one more that demanded a bad outcome, which is now an expected failure.

## Simulation, mutants, and tests on an overloaded machine

Of the seeds from 54000001, 2,617 ran at efc017e2 and all passed. The rest of 3,000 ran on the product's last change, and [one failed](bug-slow-leader-cannot-hand-over.md).

At 12d35970, 182 of 185 mutants were caught. `found-without-a-set`, `trust-a-survivor-of-an-earlier-era` and `checkpoint-passes-a-new-segment` survived, each since a new rule makes up for it in its test.
They now take out that rule too, and are caught. So no test shows that the first rule is needed by itself, and a reader judged that less strict. The second edits were not tried alone. Each wants a sharper test. The 121 cases of the list ran on the product's last change, and all passed but `majority-without-notaries`.

`test/` ran once at aca8f4ba beside those seeds, at a load of up to 880. Four tests failed, all on time: `TestReadersNeverSeePartOfACommit` made too few commits, a busy folder's writers waited up to 5.4 s,
a refused `init` ended `unknown` after 7.8 s, and `TestPromisesHoldWhileNodesFailUnderLoad` had six answers take too long. `TestPromisesHoldWhileDisksAreLostAgedAndDamaged` timed out once on five busy cores. Starvation is inferred, and no test was changed.

A rehearsal of 736139d2 failed in `TestARunThatDidTooLittleGoesOnForABoundedTimeAndMayStillBeInconclusive`, for a certain cause. It told its runs of a wait through a count that the stricter `extend` no longer reads.
It now tells them through `noteWaited`, and demands the same. A reader found it as strict.

On the product's last change, seeds 51741 to 51744 of the promise check met 23 faults with 195,279 calls, and all passed. That is a part of its 89 faults.

## The promise check

At 57c086af six parts ran beside builds and other tests, at a load of up to 437 on 32 cores. Parts 51731 and 51735 passed. The others broke only bounds of time: P127 19 times, P36 twice, and P38, P185 and P187 once each.
In three of those records, the median commit of every namespace took 0.2 to 0.8 s from the first minute to the last, with or without a fault. The bound that failed most asks for ten puts and ten reads in 20 s.
So starvation is the likely cause. The faults `restart_beside_dead`, `power_cut_leaves_dead`, `limping_leader` and `limping_gateway` then ran alone on eight cores, 14 times in 144,302 calls, with no breach. That does not cancel the first run.

## The cost

The main job ran twice in turn with de1d3e55. [The manual](../docs/performance.md#the-figures) has the second set. In the first, at a600d043, the host withheld the cores for up to 817 s of a run, and only the last run held. None had a wrong answer.

| build | commits a second | p99 of publishes, ms | servers' µs a commit |
| --- | --- | --- | --- |
| de1d3e55 | 20,827; 26,706; 29,047 | 10,224; 13,541; 358 | 689; 558; 558 |
| a600d043 | 18,342; 27,785; 29,371 | 13,517; 1,851; 33 | 691; 566; 617 |

## Leads that nobody has followed

- `status` said `ok` for a moment while the audit found an old disk's shards absent.
- After a restart of every node, a store that was back empty at a new address left the root waiting, once.
- A stale leader's note may clear a notary's word that it cannot tell.
- A start might flush its checkpoint past a half-indexed rotten segment, whose rest then goes unread after an `fsck`.
- No recovery or backup was tried beside a node whose `meta` folder cannot be read.
- On nine nodes in zones of six, two and one, `ok-to-stop` allows the large zone, without which `key create` is `unknown`.
- An ended branch's ID from a source at level 1 might equal a later branch's in the mirror.
- A fork before a keyed job's first write probably defeats its replay past retention. A keyed swap of two folders was not replayed then, once.
- An S3 read of a part that goes on at the head may hold no version.
- A `META_DISK_FULL` was once reported for a disk that had failed.
- Seed 2000500029 of the disaster drill [fails](bug-overtaken-root-spins.md), since its operator never recovers a group that rightly waits.
