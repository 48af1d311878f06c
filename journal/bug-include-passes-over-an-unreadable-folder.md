# Bug. A folder behind a link that could not be listed was passed over

**Found by** the author of [the fix for linked folders](bug-include-passes-over-a-linked-folder.md).

**How it showed.** `put -r --include '*.tif'` succeeded, though a linked folder held one that could not be listed.

**Cause.** The look behind a link took any error below its top for an empty folder, and any error of the link's own for a link to nothing.

**Fix.** A folder that cannot be listed counts as having a chosen file, if the filter could take one there. Only a target that is absent, or a loop, is nothing.

**Cost.** None.

**Test.** `TestAFolderBehindALinkThatCannotBeListedIsNotPassedOver`.
