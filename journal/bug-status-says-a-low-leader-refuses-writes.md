# `status` said that writes were refused for a leader that was low on room

Found by: a tester (a model), as a lead.

**How it showed.** `WRITES_REFUSED` named a namespace that took writes (P45).

**Cause.** A leader that is low on room used to refuse files. It is now gone round like any voter, and `status` had kept the old rule.

**Fix.** A leader counts by itself only if its disk is full.

**Test.** `TestWritesAreNotSaidToBeRefusedForALeaderThatIsLowOnRoom`.
