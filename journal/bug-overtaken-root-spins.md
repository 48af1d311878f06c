# A root that a later recovery had overtaken kept a core busy

Found by: the author of [another fix](bug-spoiled-map-spreads.md), in seed 2000500029 of the disaster drill at 57c086af.

**How it showed.** Two operators recovered the root at once. A node founded era 3 after it had promised era 4, and the simulation, which collects no garbage while it spins, grew to 94 GiB.

**Cause.** A replica offers its map until its node has it. A node that has promised a later era refuses it, and the loop had no pause for that.

**Fix.** It rests for 100 ms between such offers. What is offered and taken is the same.

**Test.** `TestAReplicaOfTheRootRestsWhileItsNodeHasPromisedALaterEra` never ended without it.

**That seed still fails,** with or without the other fix. Two voters of a namespace are on old images and the third comes back empty.
The group then rightly waits, and `status` advises `ns recover`. The drill's operator gives that only before the victims return, and so finds the cluster not whole. The drill was not changed.

**The test failed now and then.** With only the fenced voter and one other, the root had no leader in 129 of 772 runs under the race detector. With no promise, it had one in 322 of 322. Presumably the promise, which races the founding, then stops that voter, as it should.
The test now founds all three, with the same demands, and passed 318 runs of 318.
