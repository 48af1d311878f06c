# Over s3fs, `exists` of a number in an absent bucket raises

Found by: a tester (a model) of the fixes to the clients, as a lead. No design prevents it, so it stands in [where the promises end](../docs/guarantees.md#where-the-promises-end).

**How it shows.** `exists("absent/2024")` raises `HTTPClientError`, where any other name is `False`.

**Cause.** That name may be a chunk's, so `NoSuchBucket` comes with [the header that keeps Zarr 2 from reading zeros](bug-zarr-2-reads-zeros-without-the-right.md).

**What was tried.** A stand-in for the gateway left the header off `HEAD`. `exists` was then `False`, and Zarr read zeros: s3fs 2026.9.0 asks for an object's size before it reads it.
The two calls sent the same requests, with the same names of headers, so no reply can serve both. An error is the lesser harm.

To spare a name that no namespace has ever had would mend the commonest case. But an open array's endpoint can come to lead to a mirror that lacks its namespace, and it would then read zeros.

**Test.** `TestOtherLibrariesHideNoFailure/zarr_2_over_s3fs` checks that it raises, and that other names are `False`.
