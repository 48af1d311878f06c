# Bug 51. A voter on a full disk was never replaced

**How it showed.** The disk under a follower filled up. It kept its place for ever, `status` did not call its group degraded, and the next loss stopped the namespace.

**Cause.** Such a replica answers heartbeats, so its node is up, and the root knew nothing else.

**Fix.** A node says in its own record that the disk of its log and tables is full. To the root's planning it is then down: it is given nothing, and its replicas are replaced after
`--replace-after` unless it has room again by then. `status` calls their groups degraded meanwhile.

**Tests.** `TestAVoterOnAFullDiskIsReplacedSoThatTheGroupCanLoseAnother` and `TestStatusCallsAGroupWithAVoterOnAFullDiskDegraded`.

**Cost.** A new field, `meta_full`, in a node's record and in the root's `UpdateNode` entry. An older build of the root applies that entry without it, so its rows would differ.
