# Bug. A replica that is alone is believed

**Found by** the author of [the fix for disputed rows](bug-new-disputed-rows-are-read.md).

**How it showed.** In an outage the last replica served a file that only its wrong rows had.

**Cause.** It has nobody to ask.

**Still open.** Rows that bad memory or code has made are, to their own replica, the rows of another valid history. To doubt them it must doubt the right ones too, and then no snapshot reads from a last replica (P37), and no group repairs itself back to two.
Nothing was built. `TestTheLastReplicaInAnOutageServesNoWrongRows` and `TestAWrongCountIsNotGivenWhileNoVoterCanObject` expect it.
