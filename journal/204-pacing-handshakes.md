# 204. Pacing handshakes under overload

## The problem

A client of the last release hedges whatever is late. Each hedge is a handshake, which makes both ends later ([149](149-overload.md)). Those clients cannot be changed.

## Options

| option | |
| --- | --- |
| accept connections slowly | Nodes come to the same port, and would wait behind thousands of dead connections. Not built. |
| refuse handshakes | The client then tries every other gateway at once. Not built. |
| **delay a client's handshake while the door is busy, and drop it if the client has left** | The first attempt then wins, and keeps its connection. |

A busy node begins 20 a second for each of its processors, and keeps none waiting for over 750 ms. Nodes are never delayed. The cost is that a newcomer of another key may wait that long too, since a handshake shows no key.

## What it gained

Commits a second on 16 cores, at about three times what they carry, in single runs of 8 to 10 s. Other work crowded the cores in the last two rows.

| | without | with |
| --- | --- | --- |
| the released client in today's generator | 10,868 | 11,514 |
| the same | 3,154 | 3,508 |
| the released generator | 723 | 831 |

**The gain is small, and each pair alone is within the noise.** The released client no longer collapses even without it: in the first row it reaches 12,400 to 13,800 after five seconds.
The released generator still does, since its jobs meet every namespace behind a backlog ([148](148-jobs-behind-a-backlog.md)). It gets right answers.
