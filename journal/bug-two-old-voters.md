# Two old voters went on without a commit that the notaries had noted

Found by: an independent tester (a model) of consensus.

**How it showed.** On twelve nodes, voter C was down, and A and B acknowledged a commit. Both came back on images from just before it, and C as it was. The three went on without the commit, and gave its number again (P1, P11, P15, P95).

**Cause.** A replica in recovery asked the notaries only in place of a silent voter. If all answered, it took for granted that one of them had each promise which it had forgotten. That holds for one old disk, and not for two.

**Fix.** A round of recovery needs the notaries unless every other voter answers and is *settled*: out of recovery, with its floor reached. `Answer.settled` says so, and an older build's answer counts as unsettled.

| the notaries | the replica |
| --- | --- |
| have noted nothing that all voters lack | goes on |
| are too few | waits, and `status` names the silent ones |
| have noted more | waits, and `status` says so. A newer disk ends the wait. So does `ns recover` or `root recover`, which take such a replica for stopped |

With no voter silent, a commit is hidden only by two faulty voters. So a notary that is known to be faulty too is not waited for: one that was emptied, removed or given up, that has lost its notes, or that cannot save.
The last of these still says what it knows, if the sender asks for that (`Notes.even_unsaved`). Otherwise a running node with a read-only disk, which cannot be removed, would keep its groups waiting.

Five voters bear two faulty disks by themselves, and need their notaries only to hear of a later era. So half of a plain set will do for them, since an unforced recovery of the root fences most of the other nodes.
At first they needed as many as three voters do, and a test on real processes showed the root of seven machines waiting for one dead node. That part is argued, and not modelled.

`status` used to ask about waits only while a node was down or a replica lost. It now also asks if a namespace has no leader.

**The model** came first. `notary.pml` has two terms in these searches, and passes over nobody:

| faults | states | without the rule |
| --- | --- | --- |
| two old voters, with and without the leader | 8.1 and 11.9 million | loses a commit (tried with the leader) |
| an emptied voter and an old one, either way round | 0.35 and 0.24 million | loses a commit (tried one way) |
| an emptied voter and an emptied notary | 0.83 million | |
| an old voter, an emptied notary and a crash; run once, since it takes 90 s | 24 million | |

To spare the notaries for voters that are merely out of recovery also loses a commit: B recovers on A's word, and A goes back before B has the entries.

**Cost.** A sound group pays nothing, nor does a rolling restart among nodes of this build. When two voters restart together, each asks the notaries, which sync twice. A notary that is down adds 2 s.
With too many down the group waits, although all its voters are there. That takes one dead node in a cluster of four or five machines, and two or more in larger ones. `varve node rm` ends the wait.
Those three voters look just like two old ones and a laggard, or like those of an era that has ended.

**Still open.** A voter that is silent is still passed over on the word of sets that bear one old disk, and a commit that all voters took has no note. So two old disks beside a *silent* voter can lose commits, and the model has that search too.
A group of a three-machine cluster has no notaries, and bears one faulty disk.

**Test.** `TestTwoOldVotersWaitUntilOneHasItsDiskBack`, `TestAVoterThatIsBelowItsFloorSparesNobodyTheNotaries` and `TestVotersThatRestartTogetherWaitForTheirNotaryAndNameIt` in `internal/metadata/consensus`,
and `TestANamespaceWithTwoOldVotersSaysWhyItWaitsAndIsRecoveredWithNoVersionGivenTwice` in `internal/node`.

Two older tests changed. `TestARemovalThatFailedDoesNotLetTheRootDoWithout…` expected a namespace to serve after a power cut without one of its two notaries. It now expects the wait to be named, and service once that node is removed.
`TestTwoVotersAndAnyThreeNotariesOfAWideSet…` restarted a voter without its notary, which no node does.
