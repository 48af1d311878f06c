# The root goes on from disks that have a fourth machine only in their logs

This bug is open. It is what is left of `commit-before-the-first-naming`.

Found by: `TestRootDisksFromBeforeItsFirstSetWaitForTheFourthMachineThatTheyKnowOf`, which failed once in a whole test run.

**How it showed.** Two of the root's disks went back to images from just after a fourth machine had joined, and the third voter had been away since. The root went on without a namespace whose creation it had acknowledged.

**Cause.** A restarted root voter that knows no set asks every node only if its saved map has four machines. The map is saved a moment after the log has the join, and the images had fallen in between.
In 180 runs on a crowded machine the namespace was lost 6 times, and each time an image's map lacked the machine. With images that waited for both saved maps, it was lost in none of 180.

**Why it is no limit of the design.** Those disks do know of the fourth machine, in their logs. The voter should count the members that its log and rows have, or save the map before it acknowledges the join. Neither has been tried, and the model must change first.

**Tests.** The old test now waits for the saved maps, and demands what it did. Its former timing lives on in `TestRootDisksThatHaveTheFourthMachineOnlyInTheirLogsWaitForIt`, as an expected failure.
