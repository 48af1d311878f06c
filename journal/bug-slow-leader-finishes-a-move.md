# slow-leader-finishes-a-move

**Found by** the simulation, in seed 42000335: "n5 has limped for 5s, and still leads brief". That breaks P185.

**How it showed.** A leader's syncs began to take 287 ms just as its group replaced a voter. It marked itself slow after 1.9 s, and handed over only after 5.8 s.

**Cause.** The reconciler looked at its own slowness only while no step of a move was due. Each step took the slow leader several syncs, and the next was due at once.

**Fix.** A slow leader hands over before its next step, and its heir carries the move on. After as many tries in a term as there are other voters, the move comes first again.
In that seed the heir now leads after 2.0 s.

**Not chosen.** To put the hand-over first every time would stop a move for as long as no heir can take over. On paper only.

**Test.** `TestASlowLeaderHandsOverBeforeItMovesAReplicaUnlessNoHeirTakesOver`.

**Cost.** Hand-overs that fail put a move off, each by `--down-after` at most. A step that is under way still ends first, within the same time.
