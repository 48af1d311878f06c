# Slow readers of small files were refused by an idle gateway

Found by: [journal 178](178-batches-over-slow-links.md), by arithmetic.

**How it showed.** Of 60 readers of a file of 1 MiB by `ReadFiles`, each at 1 MB/s, 34 got `overloaded`.

**Cause.** A reply was made before its room was asked for, so it could not wait. And one file cannot end early.

**Fix.** A refused reply is dropped. Its request waits up to 8 s for that much room, and then reads its first file again. All 60 were served.

**What else was weighed.** More room would only move the limit. To take room before every read would hold a megabyte for each small one.

**Cost.** A second reading for those who wait. Memory is bounded, so whoever finds none in 8 s is still told to come back.

**Test.** `TestSlowReadersOfReadFilesWaitTheirTurn`, through the door. `TestTwoHundredSlowReadersOfSmallFilesAreAllServed` makes the two calls itself, so a reviewer (a model) found it too weak alone.
