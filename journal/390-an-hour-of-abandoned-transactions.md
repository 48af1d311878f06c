# An hour of abandoned transactions

**Problem.** `workloads/hot.json` abandons 52 transactions a second, and each lives for an hour. That is 190,000, and an access key had 12,540 places.

**Options.**

| design | why, or why not |
| --- | --- |
| End the oldest idle one when places run out | It breaks the promise that none ends before its time. |
| Keep idle ones only in their rows | Their totals, their order of expiry and their pins must still be in memory, or be rows that every renewal rewrites. By the sizes of those, it would save about 600 of 957 bytes each. Not built. |
| More places, and no query that goes through them (chosen) | Entries already went by totals. Level 3 has 262,144 places, so a replica's leases take at most about 270 MB. |

Four readers went through every lease: each page of an inventory, the list of branches, S3's list of uploads, and the search for one transaction by
its ref or author, which every large `put` and every renewal of a reader's hold makes. An index by kind serves them now, in under 200 of work beside
190,000. It costs a row when a lease opens, and nothing when it is renewed. The list of transactions has pages of 32,768, which is all that level 2
could hold, so an older client loses nothing that it had.

**The time to retry** is when enough transactions will have expired, in the order of their expiry. For staging room it is given only if the asker's
own idle transactions are enough to cause the refusal, since any other room may come free at once.

**On real processes.** Twelve nodes shared four cores of a busy machine, with the default timers, and half of `hot.json`'s jobs abandoned their
transactions until 211,000 were open, each with a staged file. None was refused. `hot.json` at a tenth of its rate then had a median of 15 ms and a p99 of
158 ms, with no refusal; this was one run, and the machine was too busy for a control. A `put` of 80 MiB took 1.0 s, `txn ls` 3.9 s, and the audit was clean.
The three replicas' processes had grown from about 150 MiB to between 880 and 1,010, with 128 MiB for their tables, and the others to 200.

**Left as it is.** A recovery ends all transactions in one entry. `workloads/years.json` abandons 130 a second, and used those places up after
29 minutes. So there are now 655,360, of which one access key gets 570,000: an hour at 158 a second, and up to 700 MB on each replica. Each base keeps the files that it has, so a namespace with a short retention keeps nearly an hour
of history.
