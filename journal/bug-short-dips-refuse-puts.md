# Short dips of a leader's disk refused puts

Left open by the fix of [a leader that is low on room](bug-new-low-leader.md).

**How it showed.** Something else took a leader's room for a second at a time. Puts were `full` in every dip, though the other two voters had room.

**Cause.** A leader refused new files as soon as it was low itself, and handed over only after two seconds.

**Fix.** The leader counts as any other voter: files are refused only if the group has no majority without those that are low. That removes a special case.
A large commit whose fold would not fit on the leader is still refused.

**Another way, not built.** To hand over at once would move every group of a node at each dip, and still refuse puts meanwhile.

**Cost.** A low leader takes files for the seconds until it has handed over, out of the room that it keeps for deleting, as a low follower always has. Where all disks fill together, files are refused once the second says so.

**Test.** `TestALeaderThatIsLowOnRoomForASecondAtATimeIsGoneRound`.
