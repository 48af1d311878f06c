# slow-disks-refuse-puts

**How it shows.** On ten real processes whose every sync took 4 s, 7 of 12 small puts ended in `unavailable`, and said truly that nothing was applied. At 2.8 s all twelve succeeded, in 12 to 41 s.
With syncs of 3 s at the stores and the logs, and none slowed at the notaries, 3 of 12 were refused. Each is one run. P122 promises that commits go on up to 5 s, and those without an upload do.

**Cause.** A store gets 8 s for a shard (`baseTimeout` in `storage/packs`), and the shard waits for a sync that is under way and then for its own. The log and the notaries then take up to four more,
which together outlast the 20 s that the Go client gives a gateway.

**What a fix needs.** Either both time-outs grow while a store shows that it is at work, or syncs overlap, so that a write waits for only its own. It has no test.
