# 149. What lowered the rate under overload

## The problem

With three times the load that holds, the cluster was to keep 90% of its best rate. It could fall to a third. The first guess was admission: windows that aim at 30 ms make small batches ([62](62-admission.md)). **That was wrong.**
On 32 cores, a cluster that held 28,054 commits a second at `--load 3` was offered `--load 6`. Two runs of 10 s each:

| | commits a second | generator, µs a commit |
| --- | --- | --- |
| as it was | 14,321; 17,627 | 556; 455 |
| gateways say that they are busy, and clients then hedge after 1.5 s | 18,245; 14,523 | 444; 548 |
| and one line for reads and commits | 14,840; 14,587 | 550; 557 |
| or no windows at all | 14,785; 16,508 | 542; 486 |

The generator's cost had tripled. In a profile of `hot.json`, 55% of it was TLS handshakes, and 28% lay under hedges. Two runs of 8 s opened 190,000 connections, set-up included.

## The loop

A late attempt is hedged. The hedge needs a connection, and the loser's is closed. Handshakes make both ends later, and an attempt that is still connecting is hedged in its turn. A client that is short of CPU has not read its `102 Processing`
when its timer fires, so the gateway counts as silent, and hedges round a silent gateway have no limit.

Beside that, the generator shared 20,000 descriptors evenly. With 6,000 jobs each could keep two connections, though many use four homes.

## What was done

- A gateway whose late answers keep coming says `Varve-Busy`. One stall does not count, and nor do failures. By itself this showed no gain (above).
- An attempt is not late in the first second of a handshake, or while bytes lie unread in its socket. A gateway that seemed silent, and proved only to be behind, counts as busy.
- A trial of a slow gateway changes gateway twice, and is rare while gateways are busy ([150](150-a-slow-gateway.md)).
- The generator gives scarce descriptors to the jobs with most homes, and keeps jobs to their place ([148](148-jobs-behind-a-backlog.md)).

The second to fourth were measured together, but for 148. On 16 disturbed cores, `hot.json --load 10` went from 7,593 to 11,383 a second, and hedges from 28% of the generator's CPU to 5%.
With descriptors enough, 3,200 jobs of `hot.json --load 7.5` made 25 hedges in 10 s.

## Where it stands

32 cores, data in memory, a fifth of the files, three generators, one run of 12 s each. **No run had an election.** The host took CPU away from some, which the last column gives for each pair of runs.

| | commits a second | with conflicts | copies | cores taken away |
| --- | --- | --- | --- | --- |
| `hot.json --load 5` (p99 80 ms) | 49,049 | 53,800 | | 0.1 |
| `--load 15` | 44,899 | 62,900 | | 0.1 |
| the same without windows | 44,568 | 66,100 | | 0.1 |
| `publish.json --load 3.5` (did not hold) | 25,917 | 30,200 | 968 | 2.5 |
| `--load 4.5` (did not hold) | 35,653 | 42,700 | 1,331 | 0.9 |
| `--load 6`, one generator | 31,055 | 38,500 | 1,359 | 0.1 |
| `--load 10` | 25,513 | 33,700 | 1,258 | 1.6 |
| the same with one line for reads and commits | 28,649 | 37,900 | 1,381 | 1.6 |
| the same without windows | 28,400 | 37,700 | 1,335 | 0.9 |
| the same with gateways planned at 3,000 requests a core | 32,708 | 43,300 | 1,554 | 0.1 |

`hot.json` keeps 92% of its best. `publish.json` keeps 91% of the best that was seen to hold, on another machine, but **72% of the best that was seen at all, which misses**. Copies keep their share.
Two things bind it. The generator's 10,000 jobs take over seven of the same cores. And a commit that waits longer meets more conflicts, which are answers and not commits: a quarter of all, with this few paths.

A client from before these changes still feeds the loop. With such a generator, `--load 6` gave 5,660 a second. Pacing handshakes at the gateway might bound that, and was not built.

## Not kept

- **One line for reads and commits** ("admit: have a flow's reads wait in line with its commits"). Its gain is within the noise, and in one run of three. It would hold a snapshot's reads behind commits that wait for a lost majority.
- **No windows.** Likewise within the noise, and they are what protects a neighbour on the same gateway.
- **Fewer gateways for each home.** At `--load 3.5` the servers took 678 µs a commit against 760, in one disturbed pair. It deserves quiet runs, with `hot.json` too.
