# Bug. A loss of power deadlocked the tests' disk

**How it showed.** Under the race detector, `TestPowerLossAtRandomPointsLosesNothingAndRepeatsNothing` hung for 12 minutes, until it was ended.

**Cause.** Pebble's `MemFS.Link` takes a read lock twice, and `CrashClone` asked for the write lock in between. The store's tests already kept the two apart (journal 5), but `disktest` did not. `MemFS.Lock` does the same. The product is not affected.

**Fix.** `disktest` lets neither run beside a loss of power.

**Test.** `TestPowerCanBeLostWhileAFileIsLinked`, which hangs without it. No cost.
