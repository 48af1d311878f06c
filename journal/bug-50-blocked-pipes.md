# Bug 50. `--timeout` and SIGTERM do nothing at a blocked pipe

**How it showed.** `put FIFO`, `get ADDRESS FIFO` and `cat` into a stalled reader never ended. Nor did any command whose result or error could not be printed, or whose manifest was a pipe.

**Cause.** No context ends an `open`, `read` or `write` of a pipe.

**Fix.** Another goroutine waits, and is left behind (`cli/pipes.go`). Once the command is to stop, each write gets two more seconds, so that its last words are still printed.
A write that was applied and cannot be printed exits 1, since 5 would deny it.

The other half, that `varve dev` did not start again after `node rm`, had been fixed by 97a8a78: `awaitReady` leaves removed nodes out.
Without that, `TestDevStartsAgainAfterNodesAreRemovedAndAdded` fails with "did not write cluster.json".

**Tests.** `TestATimeoutEndsACommandThatWaitsForAPipe`, `TestASignalEndsACommandWhoseOutputIsStalledAndDeniesNoWrite`.

**Cost.** Output is copied once more. A command ends up to four seconds after its time-out if both its output and its errors are stalled.

**Later.** A `--config` that was a pipe still made a command deaf to both, and `verify` opened it a second time. It is now read once, and in the same way as the others
(`TestAConfigThatIsAPipeIsReadOnceAndNotWaitedForBeyondTheTimeout`).
