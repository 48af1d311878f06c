# A mirror that was never finished kept its name from the next

Found by: a reading (by a model) of [entry 275](275-mirrors.md).

**How it showed.** A finish was refused, and the mirror was removed. A new one of the same source was refused the name.

**Cause.** The root reserves a mirror's era before the finish, and took that for the finish.

**Fix.** From level 2 on, the deletion says whether the sealed log is still a mirror's. `DeleteNamespace.unfinished` covers a finish that is refused or never sent, and replaces nothing.
A replica that ends the removal for a gateway that died says the same.
The name is still kept if the mirror has been recovered and a finish was tried. The recovery may have undone that finish, and lost versions that it gave, so this is right, and the manual says so.

**Cost.** None.

**Test.** `TestAMirrorWhoseFinishWasRefusedLeavesItsNameToTheNext`.
