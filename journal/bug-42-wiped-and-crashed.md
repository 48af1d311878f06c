# Bug 42. One wiped and one crashed voter waited for an operator, with every node up

**How it showed.** Two voters of three were killed, and one came back empty. The group gave no answer until `node rm`.

**Cause.** After a crash, recovery waited even for a voter that was known to have lost its disk.

**Fix.** It was made with [journal 42](42-every-start-is-a-recovery.md): such voters are not waited for while they are a minority (`witnesses` in `consensus/roster.go`).

**Tests.** `TestTwoVotersThatCrashedNeedNoOperatorThoughOneComesBackEmpty` and `TestVoterThatHasLostItsDiskNeedNotAnswer`. Both fail if lost disks are waited for.

**Cost.** Journal 42 names it: one emptied disk beside one that went back unseen is a majority lost, and the group no longer stops for it.
