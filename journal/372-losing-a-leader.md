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

## What was seen

On simulated time, all 30 groups of a node that is cut off or deaf have another leader within 0.7 s, and within 0.9 s if its link falls ever further behind. At first a few of them split their votes, since Raft's own clock ran out
just in the other follower's turn. It now stands still while they take turns.

On real processes there is only one run of each, at 2,000 commits a second on a machine that was far too busy, and before the last two fixes. With the leader paused for 4 s, the worst second's p99 during the pause was 860 ms.
Behind 2 Mbit/s it was 1,556 ms, though no second was without commits. Idle groups had stayed with that leader, and are now woken. With a follower paused it was 227 ms, where calm seconds had 30 to 140.

**Not done** here, and since done in [374](374-slow-leaders-and-returning-followers.md). Nothing was changed for a leader whose syncs are slow, nor for a follower's return, and elections under overload were not counted against 120cca21. For the return, look first at `catchUpBytesPerTurn`,
which lets one turn of the leader's loop read 1 MiB. A node whose groups are all idle is still found only by a request's 1.5 s.

## How it meets the rest

Only time depends on it. A request that is recalled goes on under its own ID, as after a time-out. The stamps, the word to stand early and the news for gateways all wait for level 3.
