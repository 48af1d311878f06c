# New bug. The simulation blamed a node for a panic that it only quoted

**Found by** simulation seed 930020, at 24ab04c.

**How it showed.** "node n2 panicked or ended unasked", with a warning of n2's upkeep.

**Cause.** The run had damaged n4's log, and n4's replica stopped, as it should. n2 logged the error that it got from there, and the checker takes any warning with "panic: " for that node's own.

**Fix.** A damaged log's panic that is quoted as a namespace's answer is passed over. The replica's own node logs it too, and is still held to whether its log was harmed. Any other panic counts wherever it is logged.

**Test.** That seed at that commit fails without the change, and passes with it. Later commits draw another run from it.

**Cost.** None.
