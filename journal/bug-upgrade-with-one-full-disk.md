# A node with a full disk exited at an upgrade

Found by: an independent tester (a model) of the operator's tools.

**How it showed.** It could not raise its directory's format, and the root waited for it even after there was room.

**Cause.** Any error of a start ended the process.

**Fix.** A start that fails for lack of room says so, and tries again every 2 s. The root still waits until then.

**Cost.** None.

**Test.** `TestADirectoryOfTheFormerFormatIsMarkedBeforeItIsOpened`, which had expected the exit.
