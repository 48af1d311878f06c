# Bug. Without the root, `varve node ls` called dead nodes up

**How it showed.** Two of the root's three voters and a store were stopped. `varve node ls` went on calling all three `up`, with no word of doubt, just when an operator looks for the nodes to start. The limits admitted it.

**Cause.** It showed the map's marks, which only the root makes.

**Fix.** While the root does not answer, the gateway calls the nodes, as `status` does, and lists one that is silent as down.

**Test.** `TestWithoutTheRootADeadNodeIsNotListedAsUp` in `internal/node`.

**Cost.** While the root is down, the list may take 2 s longer, and calls every node. A gateway that is itself cut off lists the others as down.
