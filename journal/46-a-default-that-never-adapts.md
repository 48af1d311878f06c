# A default that never adapts

`auto` used to fit its schemes to the stores that had joined. So `varve init; varve ns create lab`, run before the others had, left one copy for ever,
and `status` said ok. Nothing can tell a small cluster from one that is still forming, so the default is now fixed, and is refused below ten stores.
[protection](../docs/operating.md#protection) has the rules.

Raising protection has to reach the blocks that are stored. These were weighed on paper, and only the last was built:

| option | why not, or why |
| --- | --- |
| Put every pack in the queue for re-coding | One entry would touch every pack, and that queue only leads from copies to stripes. |
| Count packs by parity, and work while any is below the settings | It would for ever override a commit that asks for less. |
| Note the entry that raised it; the leader makes one pass and says so | It is how repair already works, and costs nothing until someone raises protection. |

Compaction keeps a block's scheme, so it can put a weak block where the pass has already been. Such a swap renews the noted entry, and the pass does not count.
