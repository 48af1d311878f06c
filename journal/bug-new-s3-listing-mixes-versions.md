# New bug. An S3 listing mixes two versions

**How it showed.** When the version of its first page expired, `ListObjectsV2` went on at the newest, and missed a file that had been moved. `ListObjects` and `ListObjectVersions` did so on every page.
Also, a key with a control character was listed as another key, with U+FFFD in its place.

**Cause.** `fill` took `not_found` as a reason to go on. The older listings' markers were only keys. The XML encoder replaces what it cannot write.

**Fix.** The next page gets 410 `ListingExpired`, which no tool takes for an empty folder, as it might a 404. A marker is the key, `//~`, the version and the namespace's ID; no key holds `//`. Any other marker is a key, even one that begins like this, as `a//~1` and `a//~1.0` do.
A key that XML cannot hold is refused unless `encoding-type=url` is asked for. The checker in `lab/check` had excused a listing that moved on, and no longer does.

**Tests.** `TestARequestGetsWhatItAsksForOrAnError` (`expired`, `older`, `succeeded`, `odd-keys`).

**Cost.** A listing that is slower than retention fails, and must be made of a snapshot or a read-only transaction. A marker is no longer a plain key, which some of Ceph's tests want.
A client that sends its last key in place of the marker cannot be told from one that begins there, and still sees the newest version.
