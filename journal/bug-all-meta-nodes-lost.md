# A cluster that lost all its meta nodes could not be recovered

Found by: an independent tester (a model) of the operator's tools.

**How it showed.** Every store was whole, with the map and the backups. `root recover` needed a meta node, a new one needed the root, and a member's roles could not change.

**Cause.** Each rule was sound by itself.

**Fix.** A member may start with the meta role added. `root recover` has it save that as it is fenced, and gives it the role in the new root's first map. If the root answers instead, the node stops. The refusal names this step.

**Other ways, and wrong guesses.** Not built: admitting a waiting newcomer within the recovery. It would need an ID and a map before any root had given them.

**Cost.** A meta role that is added by mistake is refused a moment after the start, and leaves an empty meta folder.

**Test.** `TestAClusterThatHasLostEveryMetaNodeIsRecoveredOnAStore`.
