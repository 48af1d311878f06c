# Status hid an unfinished recovery, and advised an empty disk

Found by: an independent tester (a model) of the operator's tools.

**How it showed.** After an interrupted `ns recover` the namespace refused everything, and `status` had no error. Beside a lost majority, the console counted silent nodes as up, and first advised an empty disk.

**Cause.** Retired replicas counted as present. Each code had one fixed advice.

**Fix.** Such a namespace is `GROUP_NO_MAJORITY`, with the command to run. `NODE_DOWN` advises the nodes' own disks while those may be needed. The console counts as the command line does, and puts errors first.

**Cost.** None.

**Test.** `TestStatusNamesARecoveryThatIsNotFinishedAndAdvisesNoEmptyDisk`, `TestTheClustersPageCountsNoSilentNodeAsUpAndPutsErrorsFirst`.
