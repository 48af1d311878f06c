# 350. A finish that proves the old rules unused

**Problem.** This build still has the rules of levels 0 and 1, because a finished upgrade never showed that nothing needs them. After the root has risen:

- a replica's tables are flushed late, so a restart applies older entries from the log again;
- an idle namespace's backup is an old base and old entries, until it has grown to four times that base;
- empty and sealed namespaces do not rise at all.

## Who waits for what

| option | verdict |
| --- | --- |
| Each leader tells the root once its group has followed | A record for each namespace in the map, and a leader knows neither its followers' tables nor former keepers. |
| A level in each record of a backup | A new file format, for one question. |
| **The finish asks every node, and compares** | Chosen. A replica knows an entry at which it was seen risen, and a keeper the entry of its base. Neither is stored. |

Leaders do the work by themselves while the map says that a finish is under way: an empty namespace gets an entry, and a base from before the rise is sent anew. Those bases stand in the line of needed ones, since a node begins only one routine base in a round. A sealed namespace is not raised. The finish waits for its removal.

The end is recorded in one new field of the map, `finished_level`, which every node saves. It covers the next release meeting a directory whose finish stopped after the rise, and replaces nothing. A mark in each directory's `formats` would have missed the nodes that join later.

## The model

`model/finish.pml` holds in 3.4 million states, and breaks without each of its five rules. Writing it changed the design twice:

- A base on its way is known to no keeper, and could land after both rounds of questions. So its sender tells of it.
- A replica that is asked late may just have sent old rows to a new one. So the map that lists the replicas is read after the answers, and not before.

## Does it prove it?

A build was made that panics at any entry or rows below level 3. Nine nodes of 120cca21 got 302 namespaces, one of them empty, and were killed, upgraded, finished and killed again. They were then started with that build, and one namespace lost every replica.

| finish | took | then |
| --- | --- | --- |
| Only the root's rise, as before | 0.025 s | The cluster did not come up. |
| This one | 1.7 s | It served, the namespace came back from its backup, and every kept version read right. |

Each was run once, on five shared cores. The test suite does not make that build, since it costs a compilation. It holds the backups' parcels back, and checks that the finish waits and that no file of an old backup is left.

## A keeper that drains

An independent tester (a model) found a finish that ended too early. The root records that there is no backup not only where every store has a replica, but also while the only keeper drains.
On four nodes of 120cca21 with eight namespaces, n4 was drained, the upgrade finished in 0.5 s, and the drain was called off. All eight backups then went on from their bases of level 2, with `backup current`, and no later finish looked at them.

So the finish now passes over an old backup only on a node that has a replica of that namespace. It waits for a drained keeper until that is removed, or takes backups again.
To renew old bases after the finish too was no way out: a replica forgets at a restart where it rose, so every restart would send every base.

## What the next release must still do

- Refuse a directory whose map has no `finished_level` of 3, or ask other nodes as [349](349-older-clusters-and-notary-sets-go.md) does. That covers old images of disks.
- Let a namespace that has had no entry take the level of its first. This build still founds them at level 0.
- Refuse, and not misread, two kinds of backup that the finish does not see: what is left beside a replica after every store has got one, when the root records that there is none; and a base whose call timed out, and which lands later still.
