# 42. Every start is a recovery

Entries 23 and 31 let a clean stop skip probation, which is now called recovery. Three things were wrong with the result.

- **A group waited for an operator with every node up.** Kill both followers, empty one, start both: writes failed until `node rm`. The rule guarded against a second
  lost disk, which the promises never covered, and made the one that they do cover need a person.
- **The fast path could not be explained in a paragraph**, and every review found another stale answer in it.
- **Two rollbacks among five voters lost a commit**, with one round of asking.

## The choice

| option | why not |
| --- | --- |
| Keep the fast path, and do without a lost voter after a crash too | On paper only. It keeps all the code that reviews kept faulting, for the sake of a stop that `ok-to-stop` refuses anyway. |
| Every start recovers, and voters that are known to have lost their disks are not waited for while they are a minority | Built. [recovery](../docs/design/metadata.md#recovery) has the rule. |

Gone are proven starts, the witnesses of a stop, recorded runs, acquittal, held replicas and stores, the operator's word on a node that runs again, and `runs.pml`.
The product's Go code, without tests and generated files, is 1,133 lines shorter.

Two promises are withdrawn. A group with one voter away now waits when another restarts cleanly. And a group of three with one disk emptied and another rolled back *unseen*
now goes on, and can lose commits, where it used to wait for `node rm`: nothing tells that from one emptied disk. A rollback that a watcher knows of is still caught.

## What else was settled

- **A removed replica was erased on a read.** The leader and the leaver may have committed the removal alone, which left one disk with those entries. The remaining members now commit an entry first.
- **A `node rm` that failed left the node excused** in the root's nodes until they restarted. The word now lives in the waiting replica, and ends with that wait or the node's next message.
  To withdraw it when the call fails would be simpler, but then two dead voters could not be removed one after the other.
- **A dropped replica no longer says that it is lost.** That answer now excuses a voter, and an old image would then take a stale, removed fellow for its whole group. One that was set aside does say so.
- **Simulation seed 101854** replayed at 8139205. A replica slept through a move. Of the voters that it knew, one had left and one had lost its disk. It had asked the newcomer once, as a learner, and never again,
  and so could not excuse the one that had left. With nothing changed but that it asks the newcomer again, from 75 s on, the seed passed at that commit. The voters that the map names are now asked.
  Our first fix skipped those that the replica knew as learners, and would have waited in nearly the same way.
- **Simulation seed 105** replayed at 0cfb10b. The checker judged the outage by `ns show`, which listed two voters before and after it. That list came from the map, which heard of the third 2.5 s after it had its vote.
  The checker's rule was right and its evidence wrong, so it is unchanged: `ns show` now lists the voters of the leader that answers.

## The model

| voters | lose their disks | crashes | states | |
| --- | --- | --- | --- | --- |
| 3, over three terms | any one | 0 | 6.9 million | holds |
| 3 | a follower; the leader | 2 | 3.4; 3.2 million | holds |
| 3 | the leader, which may return intact | 1 | 1.7 million | holds |
| 5 | the leader and a follower; two followers | 0 | 7.2; 11 million | holds |
| 5 | the leader and a follower, both emptied | 1, of a third voter | 1.8 million | holds |
| 5 | one of them emptied and the other rolled back, either way | 1, of a third voter | 19; 28 million | holds; too slow for `make model` |
| 5 | both rolled back | 1 | over 44 million | unfinished, with nothing found |
| 5, with one round | the leader and a follower | 0 | | loses a commit |
| 3 | two | 1 | | loses a commit, as any rule must |

The floor must be the newest log of both rounds: with the second alone, five voters lose a commit too. We had guessed that a voter must be known to be lost before the second round begins. The model
holds without that. The code still asks that the same voters answer both rounds, for the sake of one that it learns of late.

## Tests that had to change

Besides those of the fast path itself, four tests had restarted a voter cleanly beside one that was away, only to set their scene. Each now reaches the same state another way:
`TestAReplicaThatDiffersIsReplacedButOnlyOnAMajoritysWord`, `TestAReplicaThatIsFarBehindCatchesUpBySnapshot`, `TestACollectorThatStartsFromAStaleRootTakesOnlyGarbage` and
`TestANodeThatReturnsFromAMoveWhichTheRootNeverRecordedIsDialledAgain`. Our first rewrite of the third cut a link that was not tapped, and passed with a replica that was not stale. It now checks that too.
