# A keyed transaction that wrote through HTTP or S3 was `full` when it ran again

Found by: the author (a model) of [the fix for Python](bug-keyed-transaction-is-full-when-repeated.md).

**How it showed.** The first run filled most of a quota, and the repeat's PUT got 507.

**Cause.** A transaction stages the bytes that it is sent, and only a library could name stored blocks instead.

**Fix.** The gateway does it for them. If a write into a transaction is `full`, it asks whether that is a repeat (`Transaction.repeat`), or a multipart upload into one. If so it hashes the bytes, and names their blocks.
A body of unknown size can be refused midway, so there it asks first, and hashes beside the upload. If the namespace lacks a block, the first refusal is given.

**What else was weighed.** To exempt a repeat from the quota would break P150. Only to hash, whatever the room, would refuse a repeat whose first run's files have expired.

**Cost.** One more entry for a write of unknown size into a transaction, and for one that is `full`. A repeat is still `full`, and truly, if the blocks have expired or are degraded: a transaction reads its own writes, so it needs them stored.

**Test.** `TestAJobThatSendsItsBytesAgainIsReplayedAtAFullQuota`, in place of the script.
