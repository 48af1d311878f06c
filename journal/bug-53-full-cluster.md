# Bug 53. A full cluster cannot delete, and never compacts

**How it showed.** Commits without shards filled the reserve, after which every entry was refused, `ns rm` too. And a full cluster kept packs that were nine tenths dead.

**Cause.** Nothing kept metadata out of the reserve, and compaction was refused like an upload.

**Fix.** The reserve is shared out. Uploads stop at its edge. With under three quarters left (768 MiB at most), a leader refuses commits that add files (`meta/room.go`). Moves that keep their scheme, as compaction does, may write until half is left (512 MiB at most). The rest is for deleting. A deletion whose batch is refused for its neighbours' sake is sent again by itself.

What remains: only the leader's disk is measured, so a follower with less room can fill; and one very large copy that was admitted can use up more than is left. No fix was tried for either. `TestCommitsLeaveFollowersRoomForDeleting` and `TestWorkThatWasAdmittedLeavesRoomForDeleting` are expected to fail. They show that the work is let in, and do not go on to fill a disk.

**Tests.** `TestCommitsWithoutShardsLeaveRoomForDeleting`, `TestAFullClusterCompactsPacksThatAreMostlyDead`, `TestAFullClusterDeletesWhileOthersKeepTryingToAdd`.

**Cost.** Copies, restores and empty files are refused a little earlier. A leader that commits measures its disk 20 times a second. Protocol: `makes_room` in `Put` and `Move`, which an older build ignores.
