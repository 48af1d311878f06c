# Bug. A mirror's repeat passed over files on dead stores

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** The mirror had `PACKS_LOST`. The repeat that is to come before the source is given up succeeded, and healed nothing.

**Cause.** It skipped the files whose stores might yet return.

**Fix.** It sends every file that the mirror cannot read, and fails if it cannot.

**Cost.** Files whose stores are only away for a moment are sent again.

**Test.** `TestARepeatHealsAFileWhoseStoresMayYetReturn`.
