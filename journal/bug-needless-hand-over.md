# A leader handed over to a voter that was just as slow

Found by: the promise check, with seed 28202. [Entry 309](309-a-hand-over-among-slow-disks.md) made a hand-over cheaper, and only inferred its cause.

**How it showed.** With all syncs at 1.7 s, a group changed its leader three times and made no commit for 36 s (P36, P122). On simulated time it shows in 3 runs of 3, if only the leader's log begins new segments.

**Cause.** A leader hands over if its trouble has lasted three times as long as a majority's. To begin or retire a segment takes several syncs in a row, which counted as one long wait.

**Fix.** Each sync that returns now counts as progress. I took that for all of it, and the test still failed 5 runs of 5: the followers commit entries meanwhile, which the leader cannot apply until its own log has them. That lag was 108 ticks, against the followers' 35.
So beside a voter that is slow itself, a leader whose applier has nothing to do is judged by its disk alone. That rule without the first still failed now and then.

**Cost.** None measured. A disk that hangs, or is three times as slow, is left as soon as before.

**Test.** `TestALeaderDoesNotHandOverToVotersWhoseSyncsAreAsSlow` in `internal/metadata/consensus`.
