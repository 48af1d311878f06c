# Bug 07. An old image of a lone voter led beside the group that it had become

**How it showed.** A disk went back to an image from when its node was the only voter, as the founder of every cluster once was. The node led alone, gave old heads and
gave versions a second time. Other gateways then took its word too.

**Cause.** Recovery asks the other voters, and the image knew of none. Its watchers could have told it, but it did not wait for them, and it could not even reach those
that had joined after the image: it had no addresses for them.

**Fix.**

- A lone voter stays in recovery until its watchers have found nothing against the disk, and its map is as new as theirs (`Witness.Current`). It says for whom it waits,
  and `node rm` or an empty disk at that address ends the wait, as for a voter.
- If no watcher has answered, as when the map has no other node, it first gives callers 3 s. Watchers call at least once a second.
- A member that calls, and that the map does not know, is visited at the address in its greeting. It finds the disk old, and is the sponsor of the new incarnation.
- Our first fix let such a node answer those callers. If it had led alone meanwhile, its map's epoch could be the higher, and the real cluster took that map in and lost its root.
  So a lone leader of the root refuses a member that it has down until that has answered a visit, and one that it does not know for good (`Witness.Screen`).
- That let in a member which it had down and which held no mark of it, as only its watchers do, and that member took the diverged map. So the answer to a visit also says how many replicas the root has ever had.
  A lone leader that knows of fewer refuses the member, and after a fresh read of its root counts as rolled back (`compareRoots`; `TestAnImageThatHasLedAloneGivesItsMapToNoNodeThatKnowsOfALaterRoot`).

**What no fix can reach** (wrong: [journal 116](116-a-lone-voter-serves-nobody.md) closes it). An image that knows of no other living node, started where none can reach it, is byte for byte a cluster of one node that has restarted.
One of the two must be served wrongly, and a cluster of one node has to start. It answers its own clients from the old state until the first call gets through.
No cost that the promises allow tells them apart. A longer wait only moves the moment, and must end well within the 30 s of P38. To wait for the addresses in `--join`, which lie outside the image,
would stop for good a cluster of one whose other nodes were never started.
Nor would it help any other: `init` needs an answer from all those addresses, and their nodes join within seconds. So a cluster that stays at one node either names no others, or was founded with `--force` because they are absent.
There the wait would come at every restart, against P38, to guard the one restart that is from an image and behind a cut. To wait for an operator breaks P38 at every restart. A mark that is written when the cluster grows is not in an image from before.
Nothing that it did meanwhile reaches the real cluster. `TestAnImageOfALoneNodeThatWasCutOffIsFoundOutLate` shows this as an expected failure.

**Tests.** `TestAnImageOfALoneNodeIsFoundOutByTheNodesThatJoinedLater`, `TestAnImageOfALoneVoterWaitsForTheOtherNodeThatItKnows`, the one above, and
`TestALoneVoterThatWaitsForANodeGoesOnOnceThatIsRemovedOrBackEmpty`.

**Cost.** A cluster of one node takes 3 s longer to restart. In a cluster of two, a voter that restarts waits for the other node, unless that was marked down before.
A watcher's answer has two more fields.
