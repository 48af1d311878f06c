# garbage-waits

**Found by** the author (a model) of the fixes for [a wrong root](bug-new-wrong-root.md) and for [disputed rows](bug-new-disputed-rows-are-read.md).

**How it shows.** While fewer than two of the root's replicas answer, a deleted namespace keeps its room. An `ns rm` whose gateway died ends only once two of the namespace's replicas run.

**Why.** One row that had gone wrong would otherwise have every block of a namespace erased.

## Verdict: a chosen wait

A checker (a model) who had not written this read it against the test. The wait is the price of losing nothing, so it is now in the guarantees, and no longer listed as a bug.
The two tests of `internal/metadata/host/garbage_waits_test.go` replace the expected failures. Nothing is erased on one replica's word, and it is once a second answers.
The first failed when it asked only once after the cut. A node that was silent is probed only while somebody asks for it, so the test now asks again, as collection does.
