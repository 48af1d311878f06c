# Stores were removed while a stalled backup still named their shards

Found by: an independent tester (a model) of suspected losses.

**How it showed.** With all keepers down, two other stores were drained and removed. A later recovery needed no `--force`, and files of a snapshot were `damaged` for good.

**Cause.** A drain and a removal counted only by the present rows.

**Fix.** After the count, a listed keeper that stays must have the entry at which it was made. That also keeps a node with the only backup. It holds for a drain, for the removal of a node that is down or written off, and for a replacement at another address. A backup that is given up, or that no other store could keep, holds nothing up.

**Other ways, and wrong guesses.** At first a waiting root could not be freed: its only other keeper was back but marked down, and so was sent nothing. `TestANodeThatTheRootWaitsForIsRemovedThoughTwoThatAnswerAreStillMarkedDown` caught that, and such a namespace is now left out. The backup's objection also hid that of a last copy, which could have led an operator to force. Both are now given.

**Cost.** A drain ends about a second later, and not while a backup stalls. A refusal takes 4 s.

**Test.** `TestAStoreThatAStalledBackupStillNamesIsNeitherDrainedNorRemoved`. The rig of `internal/fleet/admin` now runs backups.
