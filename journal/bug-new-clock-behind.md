# Bug. A gateway whose clock was behind took signatures that had expired

**How it showed.** With its wall clock two hours behind, a gateway served a presigned URL that had expired an hour before (P52, P72). Old signed headers could be replayed there too.

**Cause.** A signature names a time of day, and the gateway held that against its own clock alone.

**Fix.** The answer to a ping carries its sender's wall clock, which the asker carries forward by its monotonic one. A signature has also expired if half of the clocks say so, among the gateway's and those of the peers that it has heard.
A gateway that has peers and has heard none since its start waits for up to 3 s with a presigned URL, and then says 503.

**Test.** `TestAGatewayWhoseClockIsBehindTakesNoSignatureThatHasExpired` in `test/scenarios`: both versions of URL, and signed headers, before and after a restart.

**Cost.** A new field, `Ping.unix_ms`, of 8 bytes in each answer. A gateway that starts cut off from all its peers serves no presigned URL. Of two nodes, one whose clock is over 15 minutes ahead has both answer signed headers with 503.

**Open.** If most of those clocks are behind, nothing in the cluster knows the time. Each node hears just what it would have heard when the time was truly that, and then the URL had to be served.
To remember the latest time ever seen would catch only clocks that go back, and after clocks that were ahead it would refuse every new URL until the time had caught up. That is the README's `presigned-by-the-clock`, which the same test shows. Revoking the key ends its URLs whatever the clocks say.
Signed headers do not wait for a peer, so that snapshots still read at a gateway that is alone. A gateway whose clock is ahead still refuses URLs early.

**Attacked.** One peer that was ahead had a good URL called expired, with 403, if it was the only one heard: in a cluster of two, or just after a start. Now that takes most of the clocks, and an even split gives 503
(`TestOnePeerWhoseClockIsAheadExpiresNoURL`, with one, two and three nodes). A paused peer's late answer can only make its clock seem behind, by reading.
