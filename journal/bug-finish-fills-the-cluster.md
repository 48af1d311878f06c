# Finishing the upgrade filled the cluster

Found by an independent tester (a model) of [the fix for old blocks](bug-old-blocks-second-protection.md), which caused it.

**How it showed.** Ten machines were half full. Their namespace had two copies, and its retention had once been changed. `upgrade finish` made four copies of every block, until puts were `full` in every namespace.

**Cause.** The pass could take the last room, as for a raise that an owner has asked for. I had reckoned its cost for three copies, and had thought it enough that it waits on full disks.

**Fix.** The survey says which blocks are weak only in doubt. A store refuses to move those while under a quarter of its disk is free, unless that is still 16 times the namespace's size. The pass goes on with the others, does not end, and begins again each minute.
The store decides, since the map has no disk's size, and hears of its room late. The second bound is for small namespaces on disks that something else has filled.
Only the store that moves a block is asked, and not those that get it. In the tester's case no put failed, and after two minutes the disks were 58 to 80% full.

**Other ways, not built.** To make stripes of such copies would take less room, but would change the kind of every `replicated` namespace unasked, and do nothing where a zone needs copies. To undo the first fix would leave blocks weaker than was promised, in silence.

**Cost.** Three fields in messages, none replicated. A cluster can still go from half to three quarters full, and its blocks in doubt then stay as they were, under `PROTECTION_RISING`. Very many small namespaces can together take more, until each store has 16 times the size of one left.

**Tests.** `TestBlocksThatOnlyMayBeWeakLeaveAQuarterOfTheDisksFreeAndHoldUpNoOthers` and `TestTheSurveyTellsABlockThatIsWeakFromOneThatOnlyMayBe`.
