# The replicas of an ended era served again

Found by: an independent tester (a model) of the operator's tools.

**How it showed.** A namespace's three nodes were dead, and it was recovered from its backup. After a power cycle those three booted first. A fresh read missed commits, and a write was acknowledged and lost (P141, R40).

**Cause.** They ended their recoveries on each other's word. The recovery had fenced their notaries, but nobody asked those.

**Fix.** That of [two old voters](bug-two-old-voters.md): voters that restart together ask their notaries. A fenced notary's answer does not count, so they wait until the map retires them.
To ask the root instead would stop every namespace that restarts while the root is down.

**The model.** `notary.pml` with `ENDED` holds in 0.6 million states, and breaks without the asking. A first version, in which the three restarted one by one, did not end within 8 GB.

**Still open.** Old replicas that never restart, and are only cut off, ask nobody.

**Cost.** That of the other entry.

**Test.** `TestTheVotersOfAnEraThatHasEndedServeNothingWhenTheyAllComeBack` in `internal/metadata/consensus`.
