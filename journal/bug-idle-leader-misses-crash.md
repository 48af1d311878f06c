# Bug. An idle leader's wrong rows hid a store's crash

**Found by** the author of [the fix for disputed rows](bug-new-disputed-rows-are-read.md).

**How it showed.** A shard that a crash had lost was not rebuilt.

**Cause.** A leader whose rows have nothing on a store asked a second replica only when that was written off.

**Fix.** It also asks after a crash, and for a new incarnation. The question is still put once, and counts only if a replica answers from the same entry.

**Cost.** One question for each namespace that has nothing on a store which has crashed. It wakes no group.

**Test.** `TestAnIdleLeaderWhoseRowsHaveNothingOnAStoreHearsOfItsCrash`. It asked one function about wrong rows, which no fix could change. It now wants the shard rebuilt.
