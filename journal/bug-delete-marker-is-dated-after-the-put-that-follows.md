# A delete marker was dated after the put that followed it

Found by: an independent tester (a model) of public bug reports.

**How it showed.** `rclone --s3-version-at` left out files that had been deleted and written again within a second.

**Cause.** Markers had milliseconds, and versions whole seconds.

**Fix.** Both have whole seconds.

**Cost.** None.

**Test.** `TestAnObjectsHistory/dated` in `test/s3`.
