# Finishing the upgrade filled the cluster

Found by an independent tester (a model) of a fix for [`old-blocks-second-protection`](bug-old-blocks-second-protection.md), which caused it. No release has had it.

**How it showed.** Ten machines of de1d3e55 were about 52% full. Their namespace had had two copies from its birth, and its retention had once been changed. `upgrade finish`, which cannot be undone, made four copies of every block.
The disks were 95% full in 10 s, and puts to other namespaces failed. One copy and three became four too, and 8+1 became three copies.

**Cause.** aaa3ff88 took any change of the settings before level 2 for a raise of both kinds, since no row says more. I had reckoned its cost only for three copies, a third more, and had thought it enough that the pass waits on full disks.

| tried | result |
| --- | --- |
| Blocks that are weak only in doubt wait while the store that moves them has under a quarter of its disk free. It is the commit before the one that undoes both. | No put failed in the tester's case. But in two minutes the disks went from 34–68% to 58–80%, for good, and `PROTECTION_RISING` stayed with the blocks still weak. |
| Make stripes of such copies, which take less room. Not built. | It would change the kind of every such `replicated` namespace unasked, and do nothing where a zone needs copies. |

**Fix.** That mend is undone, with its model. It multiplied the storage of anyone who had changed a setting. The old bug needs equal bytes under two protections and then a raise of the second, and leaves a block as strong as it was when it was put.

**Cost.** `old-blocks-second-protection` was open again, until a narrower mend closed a part of it.

**Test.** `TestTheUpgradeLeavesTheSizeOfANamespaceAloneWhoseRetentionHasChanged`.
