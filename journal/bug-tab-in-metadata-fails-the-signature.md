# Bug. A tab in metadata failed the signature

**Found by** an independent tester (a model) of public bug reports.

**How it showed.** boto3 got `SignatureDoesNotMatch`.

**Cause.** botocore signs a tab as a space, and the checker did not.

**Fix.** If a signature fails and a header has a tab, it is checked again with spaces.

**Other ways, and wrong guesses.** To replace tabs always would refuse the SDKs that sign them as they are.

**Cost.** None.

**Test.** `TestATabInMetadataMayBeSignedAsASpace`.
