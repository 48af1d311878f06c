# Bug. `status` went by a replica that was cut off from its group

**How it showed.** A namespace's leader was cut off from the other replicas, while stores and gateways still heard its node. Protection was raised through its successor.
Another gateway's `status` said `ok` while a block was still weak (P87), and went on saying `ok` of a namespace that was set to one copy (P45).

**Cause.** `status` takes its census from any replica, so that it wakes no idle group. A gateway asks the one that it last knew to lead, and that answered from its old rows for as long as the cut lasted.

**Fix.** Each node's report, which `status` asks for anyway, lists the replicas that it leads with, and their terms. If another replica than the leader of the highest term gave the census, the leader is asked too, and its answer counts.
While no newer leader answers the gateway, the census is still the first replica's.

**Test.** `TestStatusDoesNotGoByAReplicaThatIsCutOffFromItsGroup` in `internal/node`.

**Cost.** A new field, `Report.leading`, of about 25 bytes for each group, and a second question for each namespace whose leader was not asked first. No group is woken.
