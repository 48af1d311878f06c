# stale-word-of-a-full-disk

**Found by** the simulation, with seed 42000127 of a build just after f6642d17.

**How it showed.** A second after every disk had room again, one voter stopped, and the next leader refused puts as `full` for 1.6 s.

**Cause.** A node tells those with which it shares a group that it is short of room, and is believed for 3 s. It took that back only from those that shared one by then. The new leader had left the group and come back in between.

**Fix.** It takes the word back from all that it gave it to.

**Test.** `TestAllWhoWereToldThatANodeIsShortHearThatItHasRoomAgain`, and that seed on that build.

**Cost.** One message to each former fellow.
