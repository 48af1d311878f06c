# 203. One window for a key that overloads many namespaces

## The problem

With three times the load that holds, `publish.json` kept 72% of its best rate ([149](149-overload.md)). Apart from the generator ([202](202-jobs-that-stay-home.md)), two things took the rest.

- **Reads took the commits' CPU.** They are quicker than commits, so their windows stayed open, and they got up to three times their share.
- **Every commit was late.** In lines that are served in turn, all wait 200 ms or more, and their conditions go out of date meanwhile.

## Options

| option | |
| --- | --- |
| admit by the backlog of the applier and the queries | With 200 namespaces no applier is behind for long. The machine is short of CPU, and the queue is spread over every stage. A commit's delay sees all of them. Not built. |
| refuse more, and more cheaply | A refusal still costs both ends a request, and the job comes back. Waiting costs nothing. Not built. |
| **one window for the key's reads and commits, newest first** | Most commits are answered at once, and the others after a second. |

The flows' own windows stay, for a namespace that is hot by itself. The key's opens only if most of its commits are late and they are spread widely, so two hot namespaces do not hold up their neighbours.
Entry 149 had dropped one line for reads and commits, since a snapshot's reads would wait behind a lost majority. Here only answers move the window, and work stops counting after half a second.

## What it gained

In simulated time, with 1,000 jobs and 200 readers before a server of 5,000 a second, 4,814 commits a second get a median of 46 ms.

On real nodes, in single runs, while jobs still left their homes:

| | commits a second | reads of the head | refused attempts |
| --- | --- | --- | --- |
| 16 cores, `--load 4.5`: without; with | 10,125; 10,827 | 5,631; 3,923 | 77; 14 |
| 32 cores, `--load 10`: without; with | 23,236; 21,189 | 9,475; 7,266 | |

**So reads give way, but by itself it showed no gain in commits.** The generator's handshakes bound those runs. The first guess, that admission was the cause, was wrong for the second time.
The cluster of the last figure had just stalled for 7 s at `--load 4`, with 309 elections. The cause of that was not found.

## Where it stands

| three times the load | best seen | under overload | |
| --- | --- | --- | --- |
| 16 cores, four descriptors for each job | 14,138 | 15,049 | met |
| 32 cores, one generator with 1.6 for each, before the last change of 202 | 37,577 | 24,887 | **66%: missed** |
| 16 crowded cores, 1.6 for each, after it | 10,084 | 7,653 | **76%** |

None of these had an election. The 32 cores have not been tried with several generators.

A last series, on cores whose other work came and went, has useless rates: 8,407 at `--load 1.7`, and then 12,699 and 18,471 at 4.8, with ample and with scarce descriptors.
But a commit cost no more under overload: 597, 506 and 469 µs in the servers, and 114, 120 and 116 in the generator.
