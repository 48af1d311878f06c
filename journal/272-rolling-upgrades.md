# 272. Rolling upgrades

**Problem.** The directory, the links, the join and the stamp on each entry all went by the build. So a new format needed all 400 machines stopped at once, with no way back. What lets the next release roll must be in this one.

The data format and the wire's version now stay as they are, and every change gets a level. Leaders ask for the map's level, which only `upgrade finish` raises. A commit's entry pays one more load of the map's pointer.

## When may the level rise?

| option | verdict |
| --- | --- |
| By itself, once every node has the new build | There would be no time to try the build and go back. |
| Each node's record in the map names its build, and the root checks those | A node can go back just after it has said so, and then meet entries and files that it cannot read. The model breaks so, in `NO_MARK_FIRST`. |
| **Every node first writes the level into its directory, and then the root rises** | Chosen. The old build refuses such a directory. No record in the map grows. |

The price: every node must answer, or be removed, and a finish that is interrupted may have closed the way back for some. So it first asks without writing anything.
The root refuses if a node's fate has changed since, which covers a join, and from then on admits only builds that have the level. A disk that goes back to an old image, with the old build, ends when it hears of the level.
`model/upgrade.pml` holds in 152 states, and breaks without each of its six clauses.

An idle namespace is not woken, and rises with its next entry. So a build keeps the rules of all levels, though it serves a cluster only at the last two.

## Testing it before there is a next level

| option | verdict |
| --- | --- |
| Roll from level 0 | This build's messages and files would need a second form that nobody will run. |
| A flag that pretends to be older | It ships code that only a test uses, and both sides would be one program. |
| **Build the next release in the test** | Chosen. An overlay raises `level.Newest`, and gives a snapshot another row at that level. |

Five processes go through the operator's drill as it is written, while four jobs publish, cite and read, and the replicas compare their digests each second. One replica goes back, which the finish must refuse. In the first run 701 rounds were made, and no call failed.
It shows the mechanism, but not that a future change keeps to it: the next release must run the same drill from this one's binary.
