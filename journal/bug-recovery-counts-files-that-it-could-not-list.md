# `ns recover` counted lost files that it could not list

**Found by** an independent tester (a model) of recoveries, as a lead.

**How it showed.** The listing failed, and the report ended with "cannot be read: 0 files". Only a note above that said otherwise.

**Cause.** It printed the length of whatever part it had.

**Fix.** It says "not known yet", or "at least" so many. Its JSON then has `lost_files_cut`.

**Test.** `TestARecoveryDoesNotCountLostFilesThatItCouldNotList`.

**Cost.** None.
