# Status said ok although one zone held a group's majority

Found by: an independent tester of the operator's tools.

**How it showed.** With nodes in two zones, with three meta nodes in two, or with five nodes in the zones 1, 1, 1, 2 and 3, `status` was `ok`, and the loss of one zone stopped a namespace or the root (P45).

**Cause.** `TOO_FEW_ZONES` went by packs alone. And the root grew to five voters whatever their zones.

**Fix.** `TOO_FEW_ZONES` also names each group of three or more that has most of its voters in one zone, and the root once there is a namespace. A root stays at three voters if they can survive the loss of any zone and five could not.

**Tried, and dropped.** A root that has five already could shrink to three when a third zone comes. That dismisses live voters which have no successor, and the planner's property test rightly forbids it outside a drain.
Such a root keeps its five, and the warning stays until there are five meta nodes with at most two in a zone.

**Test.** `TestStatusTellsOfGroupsWhoseMajorityIsInOneZone` in `internal/node`, and `TestTheRootStaysAtThreeWhereFiveWouldHaveTheirMajorityInOneZone` in `internal/fleet/replicas`.
The property test there now expects three voters of such a root.

**Cost.** A cluster whose meta nodes are in two zones is never `ok`. A root that stays at three survives any zone, but not any two nodes.

## Four voters

Found by: an independent tester of that fix.

**How it showed.** Of five meta nodes in the zones 1, 2, 3, 1 and 2, the last was retired. The root kept four voters, `status` was `ok`, and the loss of zone 1 stopped the root.

**Cause.** Half of the voters in one zone was let pass, since three are four for a moment whenever one moves. But four can last.

**Fix.** Half is let pass only while a voter has its successor or has been dismissed.

**Test.** `TestHalfOfTheRootInOneZoneIsToldUnlessAVoterIsOnItsWayOut` in `internal/fleet/admin`. The planner's property test now works out the root's size itself.

**Cost.** Such a cluster is not `ok` until it has a fifth meta node. A root that grows from three to five may show the warning for a moment, beside `GROUP_DEGRADED`.

Such a root now [shrinks to three](bug-root-never-shrinks.md).
