# A mistyped bucket in a host's name sent a write elsewhere

Found by: a reading (by a model) of the journal and the limits.

**How it showed.** A PUT of `june/a` to `misspelt.gateway.example` landed in the namespace `june`.

**Cause.** A host that the gateway did not know was taken for a proxy's name.

**Fix.** It is refused if its first label is long enough for a bucket. A name that a wildcard of the gateway's covers is still taken, unless it begins with a namespace.

**What else was weighed.** To refuse every unknown host would also stop `s3.example`, in which no SDK puts a bucket.

**Cost.** A proxy's name must be given by `--tls-host`, as the manual already said.

**Test.** `TestNoWriteIsAppliedTwiceOrToAnotherBucket/june`. An older test's `proxy.example` became `s3.proxy.example`.
