# A count of versions alone ended listings and diffs

This covers `s3-removal-expires-its-listing`, `anonymous-listing-loses-its-version`, `go-diff-loses-its-version` and `python-diff-of-two-moving-refs`.

**How it showed.** With `--keep-versions 1`, a listing or diff of several pages that cannot hold its version failed at its second page. `aws s3 rm --recursive` expired its own listing.

**Cause.** A count with no time lets a version go within a second in any busy namespace. Few who type it mean that.

**Fix.** When the command line's `--keep-versions` first turns expiry on, an omitted `--keep-for` is ten minutes. A value that is set is never changed, and the change is made only if the retention is still what the command saw, with `--yes` too.

**What else was weighed.** A hold for each such reader would let anonymous callers write to the log. A floor in the state machine would take `--keep-for 0` from those who need the room at once, and change what stored settings mean.

**What is left.** With `--keep-for 0`, or a count that is set alone through a library, such a listing still ends in an error that says why. It never goes on at another version.

**Test.** `TestACountOfVersionsThatTurnsExpiryOnKeepsTenMinutesToo` and `aRemovalOutlastsItsListing`. The two expected failures in Go are now plain tests of that error. Python's script went, since its library sets no default.
