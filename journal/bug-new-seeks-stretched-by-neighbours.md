# New bug. A test's slow disk was slowed further by its neighbours

**How it showed.** `TestStoresThatMustSeekForEachShardConfirmManyPacks` failed once at 78023c6, on a machine with several times as much to run as it has cores: "a pack whose shards are all there is not confirmed".

**The cause** is in the test. It gives each read a seek of 8 ms by sleeping, so a question about 64 shards takes 0.6 s of the 3 s that a store may be silent. It ran beside the package's other tests, which fill
the process with large blocks for its first seconds, and each sleeper then waited behind them. With four copies of the package and 40 busy loops on four cores, it failed in two: no store had answered its first question in 3 s.
The loops alone did not do it. A store that is silent for so long is meant to have its shards sent elsewhere.

**The fix.** The test runs before its neighbours. Its packs, seeks, patience and assertion are as they were. In the same crowd eight copies of eight passed, and the slowest question took 1.3 s.

**The cost.** Four seconds of `make test`.
