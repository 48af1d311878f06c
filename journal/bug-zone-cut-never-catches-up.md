# A zone's outage, on 36 nodes of one machine

[The run on 400 stores](266-the-target.md#the-faults) never caught up after a zone's cut, and had no verdict. [Entry 304](304-a-verdict-and-an-audit.md) got a verdict on one machine, and said nothing of delay.
Since then [the windows](bug-a-short-cut-shuts-the-windows-for-good.md) and [the replacements](bug-replacements-pile-up.md) have been mended. These runs ask whether the cluster comes back to what it carried. Nothing was changed for them.

Each had 20 stores, 12 meta nodes and 4 gateways in four zones, with the short timers of `fleet.sh`, on four cores of a crowded machine. `slice.json` ran for 200 s with 0.004 of its data, and `varve-lab check --rate 40 --hot 1 --jobs 4` beside it for 170 s.
All packets between the busiest leader's zone and the others were dropped from second 42 to 92. A cell has the commits a second, and the median of each second's p99 for small publishes, from when they were due.

| load | before the cut | in it, after 10 s | the first 20 s after it | 21 to 48 s after | 48 to 78 s after | without the checker |
| --- | --- | --- | --- | --- | --- | --- |
| 0.2 | 408; 87 ms | 420; 55 ms | 403; 163 ms | 400; 95 ms | 400; 74 ms | 410; 54 ms |
| 0.33 | 659; 95 ms | 671; 86 ms | 647; 217 ms | 661; 106 ms | 662; 100 ms | 663; 62 ms |
| 0.45 | 871; 184 ms | 960; 104 ms | 843; 2.3 s | 826; 2.0 s | 781; 8.6 s | 975; 101 ms |
| 0.45, with no cut | 858; 451 ms | 863; 162 ms | 861; 181 ms | 817; 3.2 s | 902; 3.1 s | 908; 91 ms |
| 0.8, more than it carries | 1,260; 16 s | 1,396; 46 s | 884; 73 s | 1,175; 74 s | 1,012; 46 s | 1,291; 11 s |

**The checker passed all five runs, of 48,000 to 65,000 calls, and each audit found all 15 namespaces clean.** The generator saw no wrong answer. 11 to 13 groups replaced a replica during each cut, and as many moved again after it.

Up to about three quarters of what these cores carry, the delay was back within 20 s of the zone's return. At 0.45 it was not, but that load falls behind with no cut too, and one run of each cannot tell the two apart.

**Not shown.** These namespaces had a few thousand files, so a replica's snapshot cost next to nothing, while on 400 stores snapshots and digests took half of some meta nodes. The bug therefore stays open, with no test.
