# A presigned PUT with a tab in its metadata got 403

Found by: a reading (by a model) of the first fix.

**How it showed.** `SignatureDoesNotMatch`.

**Cause.** [That fix](bug-tab-in-metadata-fails-the-signature.md) covered only signed headers.

**Fix.** A presigned URL is checked again with spaces too.

**Cost.** None.

**Test.** `TestATabInMetadataMayBeSignedAsASpace`.
