# Bug. An S3 copy read a source that its key had lost

**How it showed.** While a gateway is cut off, a key loses its right to read a name, and another lab creates that namespace. The key asks the gateway to copy from it into its own. The cut heals, and the copy succeeds.

**Cause.** The gateway asked the root about the source, and judged the request again on that map, but only for its destination.

**Fix.** Once a copy has named its source, the request's check covers both, wherever it is asked again. That includes the moment before the commit, so a long copy ends with either right.

**Test.** `TestAGatewayThatWasCutOffCopiesNothingFromASourceThatTheKeyHasLost`.

**Cost.** One more look at the map for each S3 write.
