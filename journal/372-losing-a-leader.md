# 372. Losing a leader in under a second

## The problem

At two thirds of the highest load, a leader that was paused or cut one way stopped its namespaces for 1.6 s, and one behind a link of 2 Mbit/s for 3.8 s. The election was not the longest part. It takes 0.5 to 1 s,
but a gateway waited 1.5 s for each attempt at the old leader, and kept sending there meanwhile. Behind a slow link there was no election at all, since messages kept trickling in.

## Options

| design | why, or why not |
| --- | --- |
| A shorter election time-out | Overload holds a leader's loop up for as long, and would cause more elections. |
| A shorter attempt, or a gateway that pings a silent leader | Under overload every request would go round the followers, and be in doubt from then on. A slow link is not silent. Not built. |
| The new leader tells the gateways (chosen) | It is never a false alarm, costs nothing until an election, and serves every cause. |

The followers' part keeps Raft's least time-out of ten ticks, and only leaves out the random rest, in three cases that overload does not make:

- The node answers no call, though that needs no turn of its loop.
- The leader hears no majority, and says so before it steps down in silence.
- Its batches come later and later, by their own stamps, while the followers hear each other promptly. Followers do this once a minute for each node at most, in case every link is as slow under a leader's load.

A process that stalls *whole* for 0.6 to 1 s now loses all its groups, where it lost a growing share of them.

## How it meets the rest

Only time depends on it. A request that is recalled goes on under its own ID, as after a time-out. The stamps, the word to stand early and the news for gateways all wait for level 3.
