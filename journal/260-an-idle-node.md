# 260. An idle node

**The problem.** An idle node took 1.3% of a core, so 500 of them took 7 cores. The aim was 0.43%.
Profiles showed little work: nearly half was Go's scheduler and its monitor thread, and most of the rest was sockets.

**The roofline** is a count of wake-ups, each of which costs 200 to 300 µs on these virtual machines. A node must hear six watchers and ping them once a second: seven wake-ups, or about 0.2%.

## What each change gained

Twelve nodes with every role and no namespace, with the default `--down-after`. The four builds ran side by side for 20 s.

| build | % of a core | context switches a second |
| --- | --- | --- |
| 3dcccea4 | 1.37 | 547 |
| loops fall due together; pings by echo; no needless signs of life | 0.85 | 291 |
| and a meta node sleeps through five ticks while all its groups are idle | 0.57 | 160 |
| and Pebble has our scheduler of compactions | **0.27** | 49 |

An earlier run, on busier cores, gave 1.62, 0.94 and 0.98 for the first three, so the third line's gain is the least sure.
The second line in parts, on 46 nodes of single roles with the timers of `fleet.sh`: 0.94% and 60 packets a second at first, 0.68% and 53 once loops fell due together, and 0.61% and 39 with the other two.

- **Loops fall due together** (`base/pulse`). About thirty loops polled, each from its own start. They now count from one moment, which is random for each process. To make each wait for an event would have been thirty redesigns, and saved three more wake-ups a second.
- **Pings by echo.** Two watchers sent each other a call and an answer in each round. Now each sends one message, which names the last that it has had. Without a fresh echo the next ping is a call again.
  A mark comes no later than before, and up to a round sooner. A link that carries nothing else is given up as much as a round later, since its three seconds count from that call.
  Letting only one of a pair ping would save as much, but would leave one of their two links untried. It was not built.
- **Signs of life.** A link asked for one a second after *every* lone call, though the call had been answered. The timer of an answered call also still fired.
- **Idle ticks.** The loop used to find suspects by polling at each tick. The transport now tells it, so no failure is noticed later. Repair may begin 150 ms later.
- **Pebble** looks for waiting compactions every 100 ms, in each database. It offers no setting for that, only the interface of a scheduler.

## 500 processes

400 stores, 60 meta nodes and 40 gateways, with 200 namespaces that had just been written (`scripts/many-nodes.sh`). In % of a core, one run each.

| build | timers | machine | mean | meta; gateway; store | packets a second |
| --- | --- | --- | --- | --- | --- |
| 3dcccea4 | of `fleet.sh` | 32 cores, on a crowded host | 2.10 | 2.85; 1.67; 2.03 | 83 |
| the second line above | the same | the same | 0.80 | 1.62; 0.59; 0.70 | 67 |
| the same | default | the same | 1.07 | 2.08; 0.93; 0.93 | 46 |
| the third | default | 16 cores | 0.64 | 0.88; 0.52; 0.61 | 52 |
| the fourth | default | 16 cores, beside other work | **0.39** | 0.80; 0.36; 0.33 | 44 |

The last build was not run with the timers of `fleet.sh`, which ping twice as often and sweep the stores six times as fast.

## Wrong guesses

- **"The profile shows who wakes the process."** Pebble's loop had 1% of the samples, and caused two thirds of the switches that were left. A wake-up is charged to the scheduler. `strace` showed two series of 100 ms at once.
- **"Raft's tick is the last fast timer."** That is why the third line was built before the fourth.

## What is left

TCP's keep-alives should be about a quarter of the idle packets, by arithmetic. They wake no process, and find a link whose far end has restarted, so they stay.
