# A new machine shut out a last copy if the other stores were slow to read

Found by: a reader (a model) of the code.

**How it showed.** In a test: two of three copies were lost unseen, and the node with the third was down. A machine at another address was let take its name, since the reading took over 5 s.

**Cause.** `CheckReplaceable` counted a reading that failed or ran out of time as one that had found nothing.

**Fix.** It makes the very check of `node rm`, in which silence is an objection.

**Cost.** Where the reading takes over a minute, the machine waits until the node is repaired. It can join under another name at once.

**Test.** `TestAnotherMachineDoesNotTakeANameBecauseTheOtherCopiesAreSlowToRead`.
