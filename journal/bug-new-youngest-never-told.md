# Bug. Transactions that filled the cap with small files waited for each other for ever

**How it showed.** `staging_at_its_cap` of `make promise-check`, twice in two runs (P82). Two transactions held 59.2 of the 60 MiB that they may stage. The youngest was told `overloaded` for as long as it tried, and never `full`.

**Cause.** It was told to give up only if transactions alone left no room for its write. But the last of the room was the spare of the gateway's shared lease, and each try keeps that lease, or its successor, open.

**Fix.** What shared leases hold counts too, up to a quarter of the limit. So `full` still means that transactions hold most, and an upload that will end is still waited for.

**Test.** `TestTheYoungestFailsAlsoWhenItFillsTheCapWithSmallFiles` in `internal/gateway`.

**Cost.** The youngest may be told `full` sooner, by what shared leases hold: usually 4 to 8 MiB for each gateway. Only the code of a refusal changes, which no row keeps, so old entries replay to the same rows.
Where the spares of a dozen gateways add up to more than that quarter, as under a cap of 64 MiB, it can still be told `overloaded` until fewer write.
