# Bug 46. Unread listings took memory without bound

**How it showed.** 500 small requests for a page that was never read took gigabytes.

**Cause.** A reply was made whole, outside every pool, and kept until its client had taken it.

**Fix.** Each door shares 48 MiB among its replies of over 32 KiB (`patient.Replies`). One that does not fit is refused as `overloaded`, and a client that stalls meanwhile is dropped. A reply that tells
of a change is never refused, so S3's `DeleteObjects` takes its room first.

**Test.** `TestUnreadListingsAreBoundedAndGiveWay`.

**Cost.** A key with 36 MiB of replies on their way is refused more, after the work of making them.
