# `slice.json` on machines of one core

**The problem.** At load 2 the 24 machines carried their 4,100 commits a second, but 9 to 16% took over 50 ms. No process used more than 42% of its core, so we had looked for stalls.
Measured from outside the processes, the machines were 65% busy: the virtual network costs as much as Varve does. A request and its reply cost each end 230 to 300 µs, and a byte 3 ns.
By that count a commit's messages cost 2 ms and its bytes a quarter of one. A commit waits for a core sixteen times, so at 65% there is no single stall to find.

All figures are single runs of 40 to 60 s at load 2, on two sets of virtual machines that ran side by side. Their hosts had other tenants. "Late" is the share of `small` over 50 ms.

## Who does what

| layout | set | late | p99, ms | messages | the busiest |
| --- | --- | --- | --- | --- | --- |
| every role on each, eight homes | A | 9.5%, 16.4% | 284, 438 | 7.0 | all, at 60 to 73% |
| 6 meta, 8 gateways, 10 stores | B | 6.8% | 128 | 4.3 | a leader, 78% |
| 12 meta, 12 stores of which 8 are gateways | A | 12.2% | 349 | 5.1 | gateways, 76% |
| 9 meta, 15 stores of which 6 are gateways, a beat of 12 ms | B | 35.8% | 612 | 3.7 | gateways, 74% |
| **9 meta, 15 that are gateway and store** | A, B | 1.6%, 2.5% | 55, 63 | 6.1 | gateways, 71% |
| the same, but the 9 are stores too | B | 9.9% | 114 | 6.1 | leaders, 77% |

The layouts with the fewest messages lost. What counts is the busiest core on a commit's way, and above all that a leader does nothing else.

## On the best layout

| change | set | late | CPU a commit |
| --- | --- | --- | --- |
| none | A | 1.6% | 1,680 µs |
| a gateway's beat of 11 ms | A | 1.9% | 1,690 µs |
| one processor instead of two, on the gateways | B | 4.2% (from 2.5%) | 1,700 µs |
| timers may be 400 µs late | A | 1.1% | 1,446 µs |
| that, and a gateway keeps one copy itself | A | **0.26%**, p99 36 ms | 1,362 µs |

Go's monitor thread sleeps for 20 µs at a time, and on a virtual machine every timer is dear. The slack that is in the code came from the same finding on one machine ([entry 82](82-a-cheaper-commit.md)).

## The default layout

Nobody should have to know that layout, so the planner now comes near it: nodes of one core that are gateways too make three homes of 24 machines and not eight, and a busy gateway's
copies avoid their leaders. With that and the changes above, 4.6, 4.7, 5.1 and 13.1% were late. That is better than before, and does not hold: a leader is still a store for stripes, and 70% busy.
On a third and slower set, at load 1.5, three homes had 41 to 69% late in four runs and eight homes 52 and 63%, with 6.3 to 6.8 messages against 7.7. So the gain in the tail is not proven.

- **A move spoiled two seconds.** When the planner moved a namespace, the leader read and sent its rows as fast as it could, and the p99 was 391 ms. A busy node now gives its snapshots a fifth of its cores.
  The next two moves kept each second's p99 under 140 ms, which was about the level around them.
- **A leader's beat of 7 ms** instead of 4 saved a thirtieth of the messages, and 13.5% were late against 5.1%. Not kept.
- **Reads that ride with the beat** would save a leader about a tenth of its core, and add 8 ms to each read. On paper only.
