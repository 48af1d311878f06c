# A namespace that waited for one node kept another from being removed

Found by: `TestARootThatWaitsForAVoterTakesTheOperatorsWordThatItIsGone`, in some layouts, once notaries were stricter.

**How it showed.** After a power cut two of seven nodes stayed away. `status` advised `node rm` of each, and it was refused: a namespace "cannot say whether their packs need it".

**Cause.** That namespace lacked the node as a notary, but named only its own missing voter. So the removal asked its leader, of which it had none.

**Fix.** Its replicas are asked, as those of any group that waits for the node, if most of its voters answer and none is behind the notes.

**Cost.** Beside an old disk that no notary in reach exposes, those may lack a pack. The removal's note says that their rows may be old.

**Test.** That test, and `TestANamespaceThatWaitsForAnotherVoterIsAskedByItsReplicasUnlessTheyLackCommits`.
