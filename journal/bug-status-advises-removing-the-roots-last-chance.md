# `status` advised removing the voter that the root needed

Found by: an independent tester (a model) of the core. It came with ab863c71, and was never released.

**How it showed.** Of four machines, one voter of the root was down, and another's disk had failed under its running node. `status` advised an empty disk or `node rm` for the first, and that `node rm` was not refused (P45, P47).

**Cause.** Both took a node that answers for present in every majority.

**Fix.** A node whose disk has failed counts in none. It says so in one more field of its answer to the roll call, which is not replicated. One of an earlier build does not, and counts for `node rm` as before.

**Cost.** Such a removal needs `--force`, or the failed node's restart.

**Test.** `TestAVoterIsNeededBesideOneThatAnswersOnAFailedDisk`.
