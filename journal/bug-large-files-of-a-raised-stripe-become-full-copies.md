# The upgrade turned large files into full copies

Found by an independent tester (a model) of the fixes to upkeep. No release has had it.

**How it showed.** Under de1d3e55 a namespace's stripe was raised from 4+1 to 4+2, and its copies from two to four. `upgrade finish` then made four copies of every large file, which took 2.7 times the room.

**Cause.** A raise can make a stripe of copies. So an old block with more parity than it was asked for counted as one that may have been put as `replicated`.

**Fix.** That guess is no longer made for large blocks. A raise of the copies after the upgrade still reaches them, as stripes.

**Cost.** A large block that really was put as copies, and then made a stripe, misses a raise of the copies from before the upgrade. That is now a part of [`old-blocks-second-protection`](bug-old-blocks-second-protection.md).
The guess stays for small blocks, so in an `erasure` namespace with both raises those still become copies.

**Test.** `TestALargeOldBlockWhoseStripeWasRaisedIsNotTakenForOneThatWasPutAsCopies`.
