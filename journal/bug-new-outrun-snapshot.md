# Bug. A snapshot could be outrun for ever

**How it showed.** If a group wrote over about eight times `--max-log-bytes` (2 GiB) while a snapshot was sent, even the stretched log dropped what followed it. The follower needed another, and so on for as long as
that load lasted. The group was short of a replica meanwhile.

**Cause.** Nothing held the writers back. To keep the entries would unbound the log, and to refuse commits at the limit would stop every group of the node for one slow follower.

**Fix** (`consensus/pace.go`). Once a stretched log has been outrun, the leader knows how long that snapshot lasted. It lets that group write twice `--max-log-bytes` in such a time, and refuses the rest as `overloaded`.
The reclaimer carries twice as much for followers, so other groups need not be slowed. A snapshot that is outrun all the same has lasted longer, and sets a slower pace. The pace ends when the follower keeps up, is absent or is removed,
or the leader changes. Some command passes at least once a second, and the entries by which a group recovers or changes its members always do.

At first a follower that answered heartbeats and got no further, as on a full disk, slowed its group for good. Now the writers are free as soon as a snapshot fails or waits for its turn,
and once the follower has taken nothing in for 10 s (`TestAFollowerThatIsStuckDoesNotSlowItsGroupForEver`).

**Test.** `TestAFollowerCatchesUpHoweverMuchIsWrittenDuringEachSnapshot` needs a fourth snapshot without the fix. As an expected failure it held each snapshot until 18 logs' worth had been written, which only an unbounded log could pass.
It still does so for the first two. The third now lasts as long as the second, under all the load that the group takes, after a flood in another group.

**Cost.** From a follower's third snapshot until it has caught up, its group writes at a quarter of the rate that outran it, or less.
