# The missing voter returned, and nobody stood

Found by: an independent tester (a model) of consensus.

**How it showed.** A voter and the only notary were down for 100 s. The operator started the voter, as `status` asked, and the groups had no leader for up to two minutes more (P36, P96, R26).

**Cause.** The two that were left won each pre-vote and no election, and each such term doubled their time-out. Nothing shortened it when the voter returned, whose own log was too short to win.

**Fix.** A replica without a leader that hears a voter after 2 s of silence ends its back-off, if its own candidacy had a majority and lacked only backing. Any other cuts its time-out to at most 16 s.
To end every back-off so would let one voter that keeps stalling hold up the election among two whose syncs are slow.

**Cost.** None.

**Test.** `TestAGroupWithoutNotariesElectsSoonAfterItsLastVoterReturns` in `internal/metadata/consensus`.
