# `ok-to-stop` said yes beside a voter whose disk was nearly full

Found by: an independent tester of the operator's tools.

**How it showed.** Something else filled one follower's volume, to 500 MiB or to nothing. `ok-to-stop` allowed the other follower's stop, and then every put was `full` (P40).

**Cause.** A leader refuses new files when it cannot do without a voter that is short of room. The roll call did not say who is, and a node measured its disk only when it applied an entry.

**Fix.** Each node says whether its meta disk is low or full, and a stop is refused if it would take from a group its majority of voters with room. A group that has none already is not held against the stop,
so a full cluster can still be restarted in turn. A node measures every second, also when idle. One that stops hands its groups to voters with room, if there are any.

**Test.** `TestOkToStopDoesNotCountOnAVoterThatIsLowOnRoom` in `internal/node`.

**Cost.** One `statfs` a second on each meta node, and three fields in messages. The answer may be a second old.

## Beside a follower that lags

Found by: an independent tester of that fix.

**How it showed.** With one follower low and the other slow, `ok-to-stop` allowed the slow one's stop, and then every put was `full`.

**Cause.** A voter that was a moment behind was counted as having no room, so a group that worked was taken as full already.

**Fix.** A group is full already only if half of its voters or more say that they are short of room.

**Test.** `TestAGroupIsNotFullAlreadyBecauseAVoterWithRoomLags` in `internal/fleet/admin`.

**Cost.** A silent voter counts as having room too. So a group of five with two low voters and a silent one may hold up a stop that would make nothing worse.

## A needless no

**Found by** a tester of the last fix. With one voter low and another dead, `ok-to-stop` refused every node, also those without a replica of that namespace, since the dead voter now counted as leaving and not as full.
A group is now asked about its room only if the stop takes one of its running voters. `TestAGroupIsNotFullAlreadyBecauseAVoterWithRoomLags` shows it. It costs nothing.
