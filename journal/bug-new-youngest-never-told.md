# Bug. Transactions that filled the cap with small files waited for each other for ever

**How it showed.** `staging_at_its_cap` of `make promise-check`, twice in two runs (P82). Two transactions held 59.2 of the 60 MiB that they may stage. The youngest was told `overloaded` for as long as it tried, and never `full`.

**Cause.** It was told to give up only if transactions alone left no room for its write. But the last of the room was the spare of the gateway's shared lease, and each try keeps that lease, or its successor, open.

Four more ways led to the same wait. The spares of a dozen gateways took 48 MiB of a cap of 64. A small write that went under the shared lease was refused there, where nothing knows its transaction.
An upload of unknown size was judged by its next block alone. And a transaction that had reserved room, but written nothing, was never the youngest: two such, each with a file beyond its reservation, waited for each other.

**Fix.** All that shared leases hold counts too; an upload that will end is still waited for. So that `full` still means that transactions hold most, a lease asks for at most a 64th of the cap as spare.
A transaction's write that the shared lease refuses asks for a lease of its own. The youngest of those that hold any room, written or reserved, is told as well. What an upload has staged so far counts as needed.

**Test.** The six in `internal/gateway/youngest_test.go`.

**Cost.** The youngest may be told `full` sooner, by what shared leases hold, even those of gateways that have just stopped writing. Under a cap below the default, a busy gateway tops its lease up more often.
In the state machine only the code of a refusal changes, which no row keeps, so old entries replay to the same rows.
