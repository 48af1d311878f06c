# Bug 13. A group of five lost a commit when two disks went back

**How it showed.** One voter answered a replica in recovery, and then took in an entry. The leader that had sent it went back before it was asked. No answer told of the entry, which had been acknowledged.

**Cause.** Recovery asked each voter once.

**Fix.** It was made with [journal 42](42-every-start-is-a-recovery.md): `review` in `consensus/probe.go` goes by two complete rounds in a row.

**Test.** `TestTwoRollbacksAmongFiveVotersLoseNoCommit`. With `review` content with one round it fails, and so does the case that first showed the bug, which passes otherwise. `make model` shows the same.

**Cost.** One more round trip in each recovery.
