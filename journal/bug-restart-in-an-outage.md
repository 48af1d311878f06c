# A gateway that restarted while the root was down refused the labs' keys

Found by: a reader (a model) of the limits.

**How it showed.** Every key but the first admin's got `unavailable`, though its namespace was sound.

**Cause.** The gateway's disk may be from before a revocation, and only the root's word ended that doubt.

**Fix.** In part. Each change of keys is synced on one to three nodes outside the root before it is answered. The gateway takes the maps of all nodes that answer. If fewer than that number are missing, itself included, it has every revocation, and trusts its map for the rest of another gateway's hour. No new message is needed.

**Open.** If the missing nodes could have made and deposited a revocation, as always in a small cluster, a gateway on an old disk behind a cut sees the same as one that restarts in an outage. It must refuse the first, and so refuses both.
A design exists, and was not built: a gateway keeps the rest of its time on its disk, and `key rm` waits that out before it answers.

**Cost.** Such a gateway calls every node, once in 3 s at length, until it has word.

**Test.** `TestAGatewayThatRestartsWhileTheRootIsDownTakesTheKeysThatTheOtherNodesVouchFor`. `TestAGatewayThatRestartsWhileTheRootIsDownGoesOnTakingKeys` expects the open part to fail.

## Verdict: a chosen wait

A checker (a model) who had not written this read it against the test. The wait is the price of losing nothing, so it is now in the guarantees, and no longer listed as a bug.
It is a choice, and not a proof: the design above would end it, at the cost of a stored time and a slower `key rm`.
`TestAGatewayThatRestartsWhileTheRootIsDownTakesKeysOnlyOnceThatIsBack` replaces the expected failure: the access key is `unavailable`, not `denied`, and works again with no second restart.
