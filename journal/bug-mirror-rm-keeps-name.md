# A mirror that was never finished kept its name from the next

Found by: a reading (by a model) of [entry 275](275-mirrors.md).

**How it showed.** A finish was refused, and the mirror was removed. A new one of the same source was refused the name.

**Cause.** The root reserves a mirror's era before the finish, and took that for the finish.

**Fix.** From level 2 on, the deletion says whether the sealed log is still a mirror's. `DeleteNamespace.unfinished` covers a finish that is refused or never sent, and replaces nothing.
The name is still kept if the mirror has been recovered, which may have undone a finish, or if its replicas end the removal for a gateway that died.

**Cost.** None.

**Test.** `TestAMirrorWhoseFinishWasRefusedLeavesItsNameToTheNext`.
