# Batches and beats

**The problem.** At c3c69dd a small commit took about 30 messages and 7.5 syncs, and the hot namespace held 1,050 a second of its 10,000. On a one-core virtual machine a message costs
each end over 100 µs, so the counts had to fall. [batches](../docs/design/commit.md#batches) says what was built.

## Choices

**A batch is a pack that enters first, and ordinary commits after it** (d8bb843). The other way was to teach the gate which blocks of a shared pack belong to which commit. But rule 4 already lets
a commit name any block that the namespace has, whole and strong enough, and a block without a reference already loses its row at the entry's end. So the state machine needed 30 lines and no new rule.

**Whatever is rare leaves the batch.** A member that the log has not settled goes on by the path that large publishes take anyway. The batch has no retry of its own.

**Many shards in one message, but one frame for each proposal.** A store syncs once for all that a message holds, and a failure fails them all, which only leaves garbage. Proposals must not share
an answer, or a namespace without a majority would hold up its neighbours. They share only the write (`Net.Together`).

**Nothing waits when it is alone.** A plain beat would have held one job in a loop to 125 commits a second.

**No message for the commit index** (ef34f0e). Our first rule dropped an empty append for two ticks after a real one. Two tests with stopped clocks then never saw a follower catch up, since an empty append is also how Raft finds
a lost one. The rule now counts answered heartbeats, and needs no clock. It is off when the beat is 0, as in most of the package's own tests; the simulation runs with it.

**Only a busy writer passes over a store after 10 ms.** At first every writer did. A test that counts shards then failed once on a crowded machine, where a lone write had gone to a spare and left garbage.

**A quicker election when the links break.** Running the election clock five times faster made a split vote in 1 test of 8, which then took 10 s. Forgetting the leader at the first suspicion made a needless
election in an existing test. Followers now wait for one overdue heartbeat, and campaign in the order of their IDs.

**A bug that a reading found.** The reply to a batch was read inside the search's loop, whose first look is at the clock. A gateway that was paused for four seconds at that point would have called an applied
commit `unavailable`. `TestAReplyThatHasComeIsReadThoughNoTimeIsLeft` failed before the fix.

**A bug that the 10,000 seeds found.** At seed 5032 two replicas fitted different numbers of commits into one batch. The check that holds a commit up for a large one went through its paths in a map's order and stopped
early, so its count of work differed, and a batch ends by that count. It goes in order now. The seed failed in two runs of three before, and in none of 30 after.

## The beat's length

Separate machines, single runs of 55 to 100 s, at commits that also differ in other ways. The machines' speed drifted by a third within the hour, so the counts are sure and the tails are not.
"Late" is the share of the main group's publishes that took over 50 ms.

| work | gateway, leader | messages | syncs | late |
| --- | --- | --- | --- | --- |
| `hot.json`, 8 to 11 gateways | 5 ms, 5 ms | 1.5 to 1.8 | 0.53 to 0.61 | 5.7, 10.8, 13.8, 0.75% |
| the same, 9 gateways | 8 ms, 4 ms | 1.2 | 0.42 | 3.6, 3.7, 0.95, 0.61% |
| `slice.json` at load 2 | 5 ms, 5 ms | 6.6 | 1.9 | 37% |
| the same | 10 ms, 10 ms | 5.2 | 1.4 | 31% |
| `slice.json` at load 1 | 5 ms, 2.5 ms | 11.4 | 3.9 | 0.58% |
| the same | 8 ms, 4 ms | 9.8 | 3.2 | 1.14% |

We kept 8 and 4. A longer beat helps where the load is high, and costs 4 ms of the median where it is not. A beat that follows the load is the obvious next step, and was not tried.

## What did not help

**Keeping one copyset for a second, and preferring the stores that answer soonest** (8392b3d, taken back in f51cbd6). We expected TCP's acknowledgements to ride on the next request, and the copies to
move off busy nodes. In `slice.json` at load 2, bare acknowledgements were about a sixth of the segments with it and without, and 15.4% were late with it against 14.8% without (on two sets of machines).
One message to each store for each beat had already taken the gain.

**A cache of blocks in the gateway**, on paper only. The files that cost six stores to read are the cold ones, and the hot ones are overwritten about as often as they are read. We put the saving at a twentieth of the messages.

## What is left

In `slice.json` eight namespaces share 16 gateways, so a batch holds two or three commits, and most of the cost is paid by the beat: halving the load saved only a fifth to a quarter of the CPU.
It needs 7 messages and 2.2 syncs a commit at load 2, where the aim was 6 and 1.5.
