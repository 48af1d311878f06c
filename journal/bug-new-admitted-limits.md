# Bug. Three admitted limits that break a promise

They were found by holding each line of [the limits](../docs/limits.md) against [the promises](../docs/promise-list.md). What is open of each has a test that is expected to fail.

**restarted-in-an-outage (P37).** A replica that restarts while its group has no majority serves no snapshot until the majority is back. A restart cannot be told from a disk that has gone back,
and such a disk may have a snapshot whose removal was acknowledged. To serve it would break P11 and P28, so the right answer wins. `TestAReplicaThatRestartsInAnOutageGivesNoWrongAnswerOfASnapshot` in `internal/node`.

**presigned-by-the-clock (P52, P72)** is [fixed for one wrong clock](bug-new-clock-behind.md), and **one-key-takes-all (P81)** [for all but a lone job](bug-new-shares-of-keys.md).
