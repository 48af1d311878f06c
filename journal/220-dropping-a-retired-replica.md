# 220. A retired replica is dropped on its successors' word

**Problem.** `TestAReplicaThatHasMissedAWholeEraDoesNotSayThatNothingIsLost` still failed now and then after journal 171's fix: a node erased the namespace's last replica.
Two voters of the lost root had seconded that no retired replica was needed.

The cause is more general. The root's rows may be stale, so they can only second what stays true. "This replica has left" does. "The namespace has two voters" does not.
Even a live root says so for as long as nobody has removed the dead nodes, so the lost root was never needed for the loss.

## Options

| option | why not |
| --- | --- |
| A fresh read of the root in place of two voters' rows | A lost root's majority may run on behind a cut, and a live root lists dead voters too. |
| Never drop a retired replica | Its node could hold no new replica of that group, and its room would never return. |
| **A fresh read of the namespace itself** | Taken. |

The node drops the replica only if a later era has just answered a linearizable read, with two voters or more. That is first-hand, so it does not matter which root the node has heard.
It costs one read for each retired replica, and a try every 2.5 s while the group is down.

The model showed a second gap. A recovery can fence the node between the answer and the drop, and choose that very replica. So the map is read once more, under the lock that the survey takes.

## Evidence

`model/retired.pml` holds in 178 states, and breaks without each of its four clauses.
`TestTheLastRetiredReplicaOutlastsTheWordOfALostRoot` lets the returning node meet only the lost root, and waits for its decision. It catches the mutant `drop-a-retired-replica-on-a-map`.
