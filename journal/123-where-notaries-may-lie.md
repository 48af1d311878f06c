# 123. Where notaries may lie

> **Superseded** by [strict sets](bug-old-voter-old-notary.md), which hold every commit.

## The problem

[Notaries](../docs/design/metadata.md#notaries) let a restarted voter pass over a silent one. The rule has a model, but the choice of nodes was called "only policy", and had none.
A reading of the code against the model, and against what format 4.10 promised, found no fault in the rule and three in the choice.

| what | how it showed | format 4.10 |
| --- | --- | --- |
| **A loss.** A notary could be another disk of a voter's machine. An image of that one machine is then an old voter and an old notary at once. | Three machines, each with a meta node and a store. One is away for a commit, the second comes back as an image, and the third is cut off: commit 7 made version 6. | waited |
| **One zone stopped a group, with no restart.** A commit without a voter needs half of the notaries, and they could lie in that voter's zone. | Four nodes in zones a, b, c, a: no commit in 30 s after zone a was lost. The choice was as bad for the root of seven or eight nodes in three zones, and for three meta nodes with stores in two zones. | went on |
| **Four voters never got notaries, and never lost one.** Four were taken for a move, but a root stays at four when one of five meta nodes is retired. Once its notaries were retired too, one dead voter would stop it. | By the choice alone: a removed notary was not replaced. | went on |

## What was chosen

- No notary on a voter's machine. Three machines then have none however many disks they have, and wait as three nodes do. Five voters that share machines are not their own notaries.
- The largest set that leaves half of itself after the loss of any zone that the voters can bear.
- Four voters get notaries if they have none, and replace one that is unfit. Otherwise they keep theirs, so a move logs no more than before.

## Four nodes in three zones cannot have both

If b and c go on when zone a is lost, only they know of those commits. Let zone a return, c fall silent and b restart. That looks the same as a power cut from which c did not return, with b's disk sound.
So either the loss of zone a stops the group, or a power cut without b or c does.

| notaries | zone a is lost | a power cut, and the voter in a stays away | the same, and b or c stays away | b is marked down, and then c restarts |
| --- | --- | --- | --- | --- |
| none, as in format 4.10 | goes on | waits | waits | waits |
| the second node of zone a | **stops** | goes on | goes on | goes on |
| that node, b and c (chosen) | goes on | goes on | **waits** | goes on |

The third is nowhere worse than the first. The second breaks a promise that users have relied on, and its only way out is to remove a node whose rack will return.

A first draft counted every voter as able to outlast a zone. In five nodes that have lost zone b, it would have made the dead voter a notary, and a restart would have waited for it.
So a zone's loss counts only if the voters that are up could bear it. That also gives the last column.

## What held

- A paused voter and a paused leader, beside a copy of the voter that has passed over the leader: no stale fresh read, with three voters or five. This is now a test.
- Notaries whose syncs take 5, 20, 40 and 100 ticks, beside a dead leader: the next commit came after 19, 84, 244 and 504 ticks, and 1, 2, 4 and 5 terms. The guess that such an election never ends was wrong, since its time-out doubles.
- A naming as the last entry of an idle group, and then a power cut. The guess that its commit index is never synced was wrong: that takes 200 ms.
- Real processes. Five, seven and eight nodes in three zones lost a zone, and then restarted a node: every namespace made beforehand took writes within 4 s.
  Seven nodes under load had others killed beside a dead one while its replicas moved, removed it, and lost power without a second: all served within 5 s.
- By reading only: snapshots and learners count for nothing that is not backed; `ok-to-stop` counts the notaries; a deleted group's notes go when the file has doubled.

## Still open

- The first start after an upgrade from format 4.10 waits for every voter, since no group has notaries yet. With one node of seven missing, the root and 4 of 8 namespaces waited, and `status` named the node. Once it had returned all had notaries.
- A root that is its own notaries, and lacks two voters, waits when a third restarts. That is a lost zone in five nodes, and can be one in seven. Its namespaces go on.
- A notary whose disk takes no writes is not replaced, and `ok-to-stop` counts it. [Journal 127](127-the-tests-that-notaries-changed.md) mends the second half.
