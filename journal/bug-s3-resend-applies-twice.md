# A proxy's copy of a first PUT undid a later write

Found by: a reading (by a model) of the limits.

**How it showed.** The very same request from the SDK for C++ or Rust made a second version, over another's write.

**Cause.** Forked processes share those SDKs' IDs, so a first attempt was never taken for a repeat, unless it had no body.

**Fix.** Every first attempt now leaves its date. One that finds its like of the same date gets success if the object is as it would write it, and otherwise 500. From level 2 on that holds of an earlier date too, since a sibling's later attempt replaces the row.

**What else was weighed.** A copy and a sibling's request of the same second are the same bytes, so only "perhaps" is true of both. A client that sends no ID [cannot be helped](bug-new-s3-repeated-put.md).

**Cost.** A forked sibling's PUT of the same key and bytes in the same second gets 500 if it has a condition, or if the key was written between the two.

**Test.** `TestNoWriteIsAppliedTwiceOrToAnotherBucket/resent` and `TestASiblingsLaterAttemptLetsNoCopyOfTheFirstIn`. `TestTheWritesOfForkedProcessesAreNotTakenForRetries` demanded that the copy be applied. It now holds requests with a body to its rule for those without.
