# Slow replacements of replicas piled up on one node

Found by a developer (a model) in the logs of 400 stores, in [journal 302](302-a-zone-that-returns.md).

**How it showed.** Up to 17 ran on one leader, for minutes each.

**Cause.** A move stopped counting against its node's limit after 5 to 10 times `--down-after`, so that a stuck one would block nothing. A slow one looked the same.

**Fix.** A learner counts for as long as its group has a majority by the map. Its leader already gives it up if it comes no nearer.
That leaves groups whose voters are up and elect nobody. An empty learner that has known no leader for 20 times `--down-after` withdraws, and the groups that have waited longest come first. That timer replaces the ageing of learners.

**Cost.** Eight large replicas keep a ninth waiting until one of them is whole. So do eight whose groups lost their leaders in mid-move, while the map has their voters as up.

**Tests.** `internal/fleet/replicas/slow_moves_test.go`.
