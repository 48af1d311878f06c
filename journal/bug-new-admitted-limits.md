# Bug. Three admitted limits that break a promise

They were found by holding each line of [the limits](../docs/limits.md) against [the promises](../docs/promise-list.md). All three are open, and each has a test that is expected to fail.

**restarted-in-an-outage (P37).** A replica that restarts while its group has no majority serves no snapshot until the majority is back. A restart cannot be told from a disk that has gone back,
and such a disk may have a snapshot whose removal was acknowledged. To serve it would break P11 and P28, so the right answer wins. `TestAReplicaThatRestartsInAnOutageGivesNoWrongAnswerOfASnapshot` in `internal/node`.

**presigned-by-the-clock (P52, P72).** A gateway whose wall clock is behind takes a presigned URL that has expired, for as long as it is behind. The URL names a time of day and nothing else, so some wall clock must decide.
To have a gateway hold its clock against other nodes' would need more clocks to be wrong, and was not tried. Revoking the key ends its URLs whatever the clock says. `TestAPresignedURLExpiresByItsGatewaysClock` in `test/scenarios`.

**one-key-takes-all (P81).** Within a namespace, holds and staging room go first come, first served. A key that may read can take all 8,192 holds. Others are then refused theirs with `overloaded`, and the libraries read without one, so that their version may expire meanwhile.
Writers keep the other half of the transactions. A key that may write can take those, and all but a thirty-second of the staging room. No other namespace is touched.
Shares for each key would change how entries apply, and were not tried. `TestOneReadersHoldsLeaveRoomForWriters` in `internal/metadata/namespace`.
