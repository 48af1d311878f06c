# Bug 24. Conditions were dropped

**How it showed.** A download resumed with `If-Range` got the tail of a newer file. A false `If-Unmodified-Since` overwrote. `Commit` ignored `Idempotency-Key` and `?if_head`.
Proxies could cache the head. On S3, `If-Match: ""` wrote without a condition; a second header line, a list in a copy's `If-None-Match` and a date in an older format were ignored; and so was
any condition on `DeleteObjects`, on a part or on a new upload. The console dropped all but `If-Range`.

**Cause.** Each route read the headers that it knew, and looked at no others.

**Fix.** The rule is turned round: each route lists what it obeys, and every other condition is refused, as is one that is empty, repeated or unreadable (`conditions.go` in `api` and `s3`).
A native GET obeys the three etag conditions, and the console passes them on. Files are sent with `Cache-Control: no-cache`; on S3, when the request has no `Authorization` and the object has none of its own.

**Tests.** `TestAResumedDownloadNeverMixesVersionsOnAnyDoor`, `TestTheNativeDoorRefusesConditionsThatItWouldDrop`, `TestTheS3DoorObeysOrRefusesEveryCondition`.

**Cost.** Some requests that were answered are now refused: a native GET with a query, or with only a date as its condition (`curl -z`, `wget -N`), since many versions fall in one second. S3 keeps its dates, to the second.
