# A batch gave all its members one member's error

Found at de1d3e55 by independent testers (models): one-copys-source-fails-its-batch by one of blocks and upkeep, and upload-across-a-recovery-fails-other-namespaces by one of the core.

**How it showed.** Puts were told that their bytes could not be confirmed, because a copy beside them had lost its snapshot. Others were told that their namespace had been recovered, because another had.

**Cause.** An entry asks again about all its members' bytes together, and a store refuses a whole message for one shard of an ended era. Each error then went to every member.

**Fix.** After either, the members go on by themselves, as they do when the gate refuses their pack. A put whose shared pack was lost is so written again from memory.
To have a store answer for each shard would take a new message, for a fault that is rare.

**Cost.** One more attempt before an error that is the member's own.

**Tests.** `TestABadMemberOfABatchFailsAlone` and `TestAPutSucceedsThoughTheStoresRefuseAnotherNamespacesPackInItsMessage` in `internal/gateway/commit`.
