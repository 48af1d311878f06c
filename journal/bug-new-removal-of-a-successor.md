# Bug. `ns rm` deleted the successor of the namespace that it meant

**How it showed.** Delete a namespace, create another of its name, and run `varve ns rm NAME --namespace-id NAME=OLD`. The new one was deleted, with its files, and even without `--yes` nothing was asked.
So it was without the flag, if the name changed hands after `ns rm` had looked at it, as while its question stood. And `ns set --public` with the old ID opened the new one to everybody.

**Cause.** The client took "not found" for a deletion that had stopped half way, and looked the name up in the directory, which gave it the successor's ID. `DeleteNamespace` and `SetPublic` ignored the header that says which namespace is meant.

**Fix.** Both heed it, and answer `not_found`. A deletion then goes by that ID to its end. `SetPublic`'s check was not atomic, and [now is](bug-new-rights-in-a-successor.md).

**Tests.** `TestARemovalThatGivesANamespacesIDSparesItsSuccessor`, `TestARemovalSparesTheSuccessorOfTheNamespaceThatItLookedAt`, `TestASuccessorIsNotMadePublic…`.

**Cost.** None.

**Files that came after its look.** Without `--yes`, `ns rm` asks only if it finds files. If it found an empty namespace, or none, it went on to delete whatever was there by then, files and all.
It now deletes only an empty one, which the namespace's log decides (`if_empty`, as for S3), and is else a `conflict`. The Go client has `DeleteEmptyNamespace` for that. `TestARemovalThatHasNotAskedDeletesNoFile` failed without it.

**History that came after its look.** A file that was both written and deleted between the look and the deletion still went unasked, with its version. So did, with no race, a history of empty files, since `ns rm` went by its bytes.
It now asks whenever an older version is kept, and the log refuses the seal for the same (`if_no_history`, a new field of format 4; S3 does not set it). `TestARemovalThatHasNotAskedDeletesNoHistory` failed without that.
A snapshot, branch or transaction that comes in the gap has always been refused by the log: `TestARemovalDeletesNothingThatHasComeToHoldTheNamespace`.
