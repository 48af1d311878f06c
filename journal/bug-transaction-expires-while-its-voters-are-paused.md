# A transaction expired while its voters were paused

Found by: an independent tester (a model) of the record of clients' requests.

**How it showed.** Two of three voters, the leader among them, were paused for 25 s. A transaction of 20 s, which its client tried to renew twice a second, had expired when they went on (R13, P7).

**Cause.** An outage was taken out of logged time a tick at a time, and only while the replica had no leader or waited for its notaries. A test of seven outages, each of 400 ticks, showed some voter ageing by all 400 in every one:

| outage | why it was missed |
| --- | --- |
| a paused leader; paused followers | a paused replica has no ticks |
| hung disks, on all voters or on the followers | the leader goes on leading |
| full disks, on the followers or on the leader and one | the leader refuses commands, and then goes idle |
| a voter that waits in recovery | it left its tick before the outage was counted |

A follower's clock matters as much as the leader's, since it may lead next.

**Fix.** There are three parts.

- Logged time runs on `consensus.Uptime`, a clock that stops a second after the loop's last tick. To report the gap at the next tick would not do: after a pause, a stamp can be made before that tick.
- An outage is now any stretch of over 2 s in which nothing is applied, while there is no leader, an entry waits, or the leader would refuse for want of room. This replaces the two special cases. A leader in that state does not go idle.
- The leader's heartbeats say so (`Message.outage`), since a follower with room cannot see that its leader refuses. Older builds ignore the field, and no entry's meaning changes.

**Cost.** The first 2 s of an outage still count, and 1 s of a pause. A node that stalls for over a second lets its logged time fall behind, so retention may end that much later. A group that was written to while its disks are full sends heartbeats until they have room.
A group that nobody writes to does not notice a full or hung disk, and ages as an idle one does.

**Test.** `TestAnOutageOfAnyKindAgesNothingOnAnyVoter` and `TestAGroupThatCanDecideLosesNoTimeBeItIdleOrBusy` in `internal/metadata/consensus`.
