# Leads in the stores and upkeep that showed no bug

Testers and readers (models) of de1d3e55 left these. Each was followed in the code. Only those that name a test or an entry were also run.

| lead | what came of it |
| --- | --- |
| The quarantine may never end in an idle namespace. | True, and [mended](bug-lost-transactions-shards-skip-the-quarantine.md). |
| A store refuses a whole message for one shard of an ended era. | True, and [the others no longer fail](bug-a-batch-shares-one-members-error.md). |
| `Settle` cannot cancel after an outage. | True, and [mended](bug-settle-cannot-cancel-after-an-outage.md). |
| One dead segment that cannot be removed stops all tidying. | [No longer](bug-one-rotten-inode.md). It costs one step in 120, and `TestADeadSegmentThatCannotBeRemovedHoldsUpNoOther` now shows that. |
| "A shard that is in use was in the trash" is logged after recoveries. | A recovery may go back to rows that name a shard which the ended era had rightly trashed. If the second word is asked before the fence has emptied the trash, it restores the shard, and logs that line. Both ways of erasing check the era under the fence's lock. That cause is inferred. |
| The inventory check begins again with each leader. | Each node keeps its own place while others lead, so a change of leader repeats work and puts none off. `status` counts what the check has reported so far, and `ok-to-stop` doubts a crashed store until it has ended. |
| A panic in a batch would leave its other members waiting. | Only if the batch has one member, and so runs on that request's goroutine, where the door catches the panic, and has just taken in others. Anywhere else it ends the process. No input is known to cause one, so nothing was changed. |
| `DropBudget` may give back repeated bytes twice after a rewrite. | It acts only while the upload is sized, and ends that. Only the upload's beginning sets it. |
