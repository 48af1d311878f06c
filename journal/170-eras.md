# 170. A namespace goes on from one survivor

**Problem.** Files survive three losses, and their metadata one. With two replicas of three gone, a namespace stopped for ever, and no store could be drained. Going on from the third breaks rule 5 twice:
its rows may name shards that were erased since, and log indexes, which name leases and versions, would be used again. And the two may only be paused.

## Options

| question | taken | not taken |
| --- | --- | --- |
| New numbers | Era *n* begins at index and version *n* × 10^13, and at term *n* × 2^32. That lasts 30 years at 10,000 commits a second, and leaves 899 eras below 2^53. | The survivor's last number plus a margin: an old group that still runs outgrows any margin. |
| The new group | The same ID, founded again in place by one record of the log. No row is copied. | A new ID: every shard's name holds the old one. |
| The survivor's last entries, not known to be committed | Kept if the notaries have noted no later term. | Always dropped: a follower nearly always holds the last acknowledged commit that way. Always kept: a later leader may have given those versions to other commits. |
| An old majority that still runs | Its notaries take the new era's term, so it can neither commit nor read. Stores obey none of its orders to erase. | Stores that refuse its leases: a check on every write, and the gate and the notaries already cover it. |
| A store that is down | The recovery does without it. It is fenced before it is marked up. | Waiting for it: the lost nodes are usually stores too. |
| No survivor | `node rm`, and then `ns rm` writes a tombstone that cites no seal, and retires the name. | Giving it up while its nodes are only down: they may return. |

The notaries gave more than was planned. Whatever a majority commits without the survivor is noted first. So they can prove that nothing is lost, and otherwise say how much at least.

## Evidence

`model/era.pml` holds in 231,582 states, and breaks without each of its 11 clauses. On 12 real nodes the command takes 1.7 s.
Twelve simulated runs made 27 recoveries of namespaces among 11,953 acknowledged commits. Ten were reported complete, and were. All 516 commits that were lost had been reported so: those runs keep the survivor behind on purpose.

## Wrong guesses

- The gateway could remove a namespace with no replica, and no client could: each first asked the namespace for its ID. Only the drill, run as it is written, showed that.
- Notaries were counted by halves. With wide sets the question is whether the silent ones could have taken a note by themselves.

**Left.** Backup (step 4) fits between the fence and the first entry: it gives the heir a longer log. [Journal 221](221-backup.md) adds it.
