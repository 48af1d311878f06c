# 266. The target, on 400 stores

## The question

Does `tidewater.json` at load 1, with its 30 million blocks on 400 stores, hold for five minutes? If it keeps pace, does it come through the faults of issue 34 with nothing wrong or lost?
One machine cannot tell: the shards take 1.5 TB, and 500 processes on it carry a twentieth of the load.

By the figures of [entry 265](265-the-busiest-namespaces.md), the smallest set with slack is 400 stores of one core, 48 meta nodes of two, and 40 gateways of three, in four zones.
Eleven generators and the checker have four cores each. That is 664 cores.

A minute into the first run, the hosts were withholding 70 cores from these machines, and over half of what a third of the generators, gateways and meta nodes asked for.
So there is a second question: does it hold once the most starved generators and gateways are exchanged for others?
No more than 500 machines could be had, so that was not tried.

The first run left a question for a second set of machines: with [starved machines passed over](267-starved-machines.md), gateways to spare for that, and [a window that lets a backlog through](268-a-window-that-stayed-shut.md),
does it keep pace, does it hold, and does it come through the faults? That set has 400 stores of one core, 36 meta nodes of three, and 52 gateways of four. With the generators it is 764 cores.

## The runs

[scale.md](../docs/scale.md) has the tables of the second set. Both sets formed in about 10 s, and preloaded in 6 min 3 s and 3 min 20 s. Data lay on each machine's root disk. No run had a wrong answer.
In the second set the generators were the 11 of 62 equal machines from which least was withheld in a trial of 8 s. The servers were not chosen.

| set, run | s | withheld from gateways | commits a second | p50 of `small` | p99 of `small`; `hot`; `full-blocks` | µs a commit |
| --- | --- | --- | --- | --- | --- | --- |
| first, from cold | 300 | 29% | 50,509 | 6 s | 196; 148; 88 s | 1,358 |
| second, from cold | 100 | 24% | 61,808 | 39 ms | 4.2; 6.7; 2.4 s | 1,267 |
| **second, warm** | 300 | 10% | **62,010** | 31 ms | **55; 48; 71 ms** | 950 |
| gateways restarted with `--beat 4ms` | 50 | 8% | 61,959 | 24 ms | 2.8; 1.8; 4.6 s | 1,075 |
| with `--beat 5ms` | 50 | 11% | 61,988 | 28 ms | 57; 49; 66 ms | 1,071 |
| the default again, with faults | 720 | 15% | 60,591 | 39 ms | 43; 2.7; 57 s | 1,299 |

The first set ran 8b370455, which gathered packs beyond the block size. That eases the workload, so its figures are no result. The second ran cabbccba, which does not.

**The first set was bound by delay.** The workload's jobs keep up only while the mean is under 65 ms, and sampled gateways had 30 to 215. Entries 267 and 268 came of that.
The second set also had other hosts, larger nodes and half an hour of other changes, so **what either gained at this size was not measured by itself**.

**From cold, the hot namespace shared a home with other busy ones**, at 18,000 publishes a second. The moves took 70 s, and then the backlog was gone.

## A shorter beat

The beat doubles to 16 ms once a round takes over 8, which distance alone does here. We expected half of it to take 8 ms off the tail. It took 3 to 7 off the median, and next to nothing off the p99, so the default stays.
With 4 ms, one generator's seconds had mostly 45 to 55 ms. The seconds in the table probably come from the gateways' restart just before, but that was not looked into.

`full-blocks` has 34 jobs, so each generator has three, which are busy half of the time. By arithmetic a fifth of its publishes then wait for a job in the generator, which counts against the store. Fewer and larger generators would avoid that.

## The faults

- The zone's cut took up to 7 s to reach all machines, so its 7 s of fewer commits do not show how soon one group resumes. The tail of 35 s is not explained by that.
- `fleet.sh` replaces a replica after 5 s. So the cut set off moves out and back that still ran eight minutes later. On six busy meta nodes digests then took 28% of the CPU and snapshots 27%, and under load some had used 2.5 of their 3 cores.
  Whether the default of a minute avoids this was not tried, and a longer cut would meet it anyway. **Moves that only restore a home should give way to load. That is not built.**
- We left only 100 s between the cut's end and the next fault, so the destroyed stores' cost cannot be told from that of the moves. Two of the three shared a zone, so that no young pack had its three copies on just those.
- They left 1.76 million packs short, of which 175,000 remained after 6.5 minutes. Then a fourth store was lost unplanned. All was whole after 13 minutes.
- Three removals of snapshots ended as `pending`, the first since a replica was cut off.
- Upkeep was up to 19 s behind under the faults. After the load, `status` showed it **up to nine minutes behind** while stores were down and not removed, and 41 s once they were. The checker's wait for garbage used up its five minutes, with a fifth store down. The cause was not found.

**The checker's record of 713,800 calls is lost.** It writes it only after a last wait for full protection, and in all four stores were lost unplanned, one after another, before the machines had to go. `audit --all` had printed nothing after eight minutes, and by the end its audits were keeping the checker's own from a turn. Starting it beside the checker was our mistake.
So "nothing wrong or lost" rests on the generators' checks and on `status` alone. The checker should write its record as soon as its load ends.

Entries [302](302-a-zone-that-returns.md), [303](303-the-lag-was-not-the-dead-stores.md) and [304](304-a-verdict-and-an-audit.md) correct this: most moves were needless, and the lag had nothing to do with the stores.

## What it took

218 core-hours for the first set and 753 for the second, of which about 140 went on the six minutes that each took to start. The second spent its last 14 minutes, or 180 core-hours, on the wait for a verdict.
