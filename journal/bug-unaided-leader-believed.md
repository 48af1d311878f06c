# Bug. A replica that is alone is believed

**Found by** the author of [the fix for disputed rows](bug-new-disputed-rows-are-read.md).

**How it showed.** In an outage the last replica served a file that only its wrong rows had. A leader whose voters were silent gave a wrong count of packs.

**Cause.** It has nobody to ask.

**The attempt, which failed** ([its code](bug-unaided-leader-believed.patch)). A replica keeps the last digest on which a majority agreed. Before it gives a read, a count or the map alone, it hashes its rows and compares.
That says nothing once an entry has been applied since, or after a restart. Both ways to treat that case were run, on 20 tests of `metadata/host`.

| if no agreed digest covers the rows | the bug's two tests | what else |
| --- | --- | --- |
| Serve | Both still give the wrong answer. | All pass. |
| Refuse | Neither gives one. | Three more fail: nothing reads beside one full and one dead follower, in a namespace or in the root, and packs are not counted for the removal that ends a dispute. So do all four tests of P37 in `internal/node` that were run: no snapshot reads from a last replica, behind a cut, or after a power cut. |

Digests are six hours apart, so every group that has been written since is in that case. A digest at each snapshot would hash the whole namespace each time, and leave the numbered versions out.
The check also reads all rows, at 32 MiB/s from a disk, before an outage's first answer.

**No check can do both.** Take two histories. In one a client commits the path `a`. In the other it commits `b`, and a bit of one replica's memory turns that into `a` as the entry is applied. In both the other replicas die just then.
That replica has the same rows and digests in both, and hears nothing more. The leader may have acknowledged `a` in the first, so P37 has it serve the file, and it then serves it in the second too.
To wait with each acknowledgement until every replica has heard a second's digest would stop commits at the loss of one (P39). And memory can go wrong just after any check.

**Still open.** `TestTheLastReplicaInAnOutageServesNoWrongRows` and `TestAWrongCountIsNotGivenWhileNoVoterCanObject` expect it.

## Verdict: no design prevents it

A checker (a model) who had not written this read the reason against the code and the test. It holds: a replica that hears nobody has the same rows and digests in both histories above. So the promises end here, and it is no longer listed as a bug.
`TestALeadersOwnCountStandsOnlyWhileNoVoterCanObject` replaces one expected failure, and shows that the wrong count ends once the voters answer.
