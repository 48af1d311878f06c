# Bug C8. Tests that wanted a fast machine

**`TestReadersNeverSeePartOfACommit`** wants 100 commits of one writer, and 200 checks, within 90 s. It missed that on a very crowded host, when nine packages of clusters ran at once; they now run four at a time.
A bound of 90 s on each step was tried, and taken back, since a writer a hundred times slower would have passed. The test is as it was. On four cores shared with three runs of the fault test, it still made about 200 commits in 140 s.

**`TestAReceiptIsReplacedWhenTheMapOvertakesIt`** once never saw nine stores sync, under the race detector. Its one write had to make the gateway's first dials, which time out after a few seconds, and a write that has lost four of twelve stores fails.
It now has its links first, and is otherwise the same. The failure's log does not show the write's error, so this cause is likely and not proven.

"No leader" in three other tests on a very crowded host was not reproduced. [Bug 43](bug-43-slow-syncs.md) gave that message whenever a commit took over 1.5 s.

**`make test`** gives each package 80 minutes, where `go test` would end a sound run after 10.
