# Writing a large batch as a stripe from the start

> **Superseded** by [entry 205](205-stripes-at-once.md), which writes large batches as stripes at once.

A gateway's batch is written as three copies, and re-coded later. If it is large it could be a stripe at once, and spare all that. The gate already takes a pack that is stronger than asked, so the trial
was three lines in the gateway's `entry.pack`, and was never committed:

```go
if min(left, most) >= 16<<10 {
	pack.Scheme = u.lease.Settings.Stripe
}
```

`hot.json --data 0.1` for 55 seconds on 12 nodes, one run each, on a machine with a load average near 100. Neither run holds.

| | copies | stripes from 16 KiB |
| --- | --- | --- |
| commits a second | 9,678 | 9,038 |
| median and p99 of the hot group, ms | 25; 2,490 | 2,118; 8,847 |
| the same for its neighbours | 13; 66 | 22; 115 |
| CPU a commit | 542 µs | 425 µs |
| writes of tables a commit | 14.1 | 10.6 |
| messages and syncs a commit | 0.9; 0.34 | 0.9; 0.35 |
| re-coded | 1,440 MB | 277 MB |

It saves CPU, and it was slower: a commit waits for nine syncs and not three. The machine's noise could explain much of that. But the counts flatter it too, since a run that has fallen behind makes larger batches.

On separate machines a batch has about 8 commits. Six more stores then cost twelve messages and six syncs, or about 5 ms of their CPU, to save about 1 ms. That is arithmetic, and was not measured. It would break even near 45
commits, or 120 KB, which none of the workloads reaches while it holds. It would also need copies to fall back on when no stripe fits, and a check that a stripe survives a zone. So it is not kept.
Many writers of 64 KiB files to one namespace would be the case to try again.
