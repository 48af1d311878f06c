# Bug. `ok-to-stop` missed a loss that nothing had reported

**How it showed.** Two of a file's three copies were gone, and their stores had not noticed. `ok-to-stop` allowed the third to stop. So it did for the only copy of a block in a fallback.

**Cause.** It went by rows, which say where shards were put.

**Fix.** If the rows have nothing against the stop, the other stores read their shards of each pack on the nodes, as for [`node rm`](bug-11-last-copy.md). A pack that cannot be read even with the nodes forbids nothing.
A store reports what it finds, so repair follows, and the stop is then allowed.

A large node cannot be read within a request, and a bound would either miss losses or forbid every restart. So the reading outlasts the request (`admin/sounding.go`). After 20 s the answer is no, with the reason,
and the next request to that gateway goes on waiting. It is dropped if nobody asks for five minutes. After a reading of over 2 s, the roll call and the rows are gone through again.

**What remains** (`lost-after-reading`) is a loss that nobody notices after a store has read its shard. The second roll call sees a store that has crashed or fallen silent, and what has been reported, but looks at no shard.
A last look at each shard's start would not be cheap, since it is a seek for each, would miss rot further on, and would leave the same gap behind itself. It was not built.
No look can close the gap, as for [a commit](bug-03-old-receipts.md#still-open-the-answers-way-into-the-log): a shard can be lost just after its store's last message, and nobody who gives the answer hears anything different. A stop erases nothing, so the file reads again when the node is back.
`TestOkToStopMissesAShardThatIsLostUnnoticedAfterItWasRead` shows the yes as an expected failure.

**Tests.** `TestOkToStopSeesALossThatNothingHasReported` and `TestOkToStopSeesALastCopyInAFallback` in `internal/fleet/admin`. Without the fix both allow the stop. `TestASoundingOutlastsARequestAndItsAnswerIsGivenOnce` is for the long reading, and `TestAStoreThatFailsAfterItHasReadItsShardsIsNotCountedOn` for the second roll call.

**Cost**, [measured later](bug-new-ok-to-stop-never-says-yes.md). Each yes has all the other shards of the node's packs read: twice what it holds for three copies, and eight times for a 6+3 stripe. A rolling restart of full nodes takes that much longer.
Protocol: `ListHeld.more_nodes`. A leader of an older build lists only the first node's packs.
