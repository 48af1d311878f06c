# A root that one zone could stop kept all its voters

Found by: an independent tester (a model) of [the warning for it](bug-new-majority-in-one-zone.md).

**How it showed.** After a drain the root had four voters with two in a zone, or five with three. That zone's loss stopped it, though three voters would have survived any (P36).

**Cause.** The planner dismissed a live voter only for a successor or a drain.

**Fix.** Where the meta nodes' zones suit three voters and not five, it also dismisses one from a zone that has half of them. All voters must have been up for `--replace-after`, and lie in three zones. Nodes that are down count as hosts, so an outage shrinks nothing.

**Other ways.** This was once dropped because the planner's property test forbade it. That test now allows just this dismissal, and demands three voters of every such root.

**Cost.** Such a root bears any zone, but no longer any two nodes.

**Test.** `TestARootThatOneZoneCanStopShrinksToThree`.
