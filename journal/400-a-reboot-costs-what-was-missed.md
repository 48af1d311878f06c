# A reboot costs what was missed

## The problem

The log held 128 MiB, and kept entries only for followers that answered. A follower that was stopped for 50 s at 10,500 commits a second
was sent all its rows. After a minute it was replaced, and its home took another node, so its return cost a second copy.

## Options

| option | why, or why not |
| --- | --- |
| Always keep a quarter of an hour of log. | Every start reads the whole log, which would be gigabytes. Not built. |
| Carry what the follower lacks forward, as for one that is behind. | The log's one writer would copy the same entries again in every round. Not built. |
| **Leave the oldest segment where it is while much of it is wanted.** | It costs nothing while all are there. Small amounts are still carried, so an idle group pins nothing. |

The leader says in its heartbeats which entries are wanted, and the other followers keep them too. Without that a change of leader loses
them. A new leader knows nothing of an absent follower, so it keeps all that it had when it first missed it.

The kept part gives way at `--kept-log-bytes`, at four million entries (128 MiB of index), or when it would take more of the disk than it
leaves free beyond the reserve. An operator who gave `--max-log-bytes` was promised a bound, so nothing is kept beside that unless asked for.

The planner waits a minute for each 2 MiB of rows, up to ten. That is far more than a copy of such a size takes. It is set so that
`hot.json`'s namespace of 100,000 files gets the ten minutes, and its price is that such a group is left with two of three replicas for so
long. A `--replace-after` under a minute is obeyed as it is.

## What was measured

One run of `hot.json` on four nodes and six cores, with the default timers but for the trash's. A follower was stopped at 15 s and started at 315 s.

- Both other replicas kept 568 MiB of log. The follower stayed in its group, and no snapshot was sent.
- It had not caught up when the watch ended, 110 s after its start: some log was still kept. Six cores for the load and all nodes leave it little.
- The median second's p99 was 15 to 52 ms while it was away, and up to 676 ms while it caught up, with a worst second of 3.3 s.
- At 240 s commits stalled for 15 s. That is when the abandoned transactions used up their places, which may be the cause.

## What failed

A replica that stopped with its host forgot what was wanted, and the reclaimer could use its last moments to retire the kept log.

## How it meets the rest

It changes no row, so expiry, branches, repeats, copies, names, quotas, access keys and mirrors do not meet it. A backup reads the same
log. A full disk keeps nothing. Below level 3 the leader keeps its log but tells nobody, and no sizes are reported.
