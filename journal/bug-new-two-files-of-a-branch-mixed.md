# Bug. A copy or download out of a branch mixed two files

**How it showed.** A file of a branch or a transaction was replaced while it was being copied out, and the copy had the new bytes with the old type and metadata: a file that had never existed.
`varve cp` did so if the size stayed the same, and fsspec's `cp` and `mv` always. `varve get`, `sync` and Python's `download` made a symbolic link out of the text of a plain file that had replaced one.
Python's also saved a link as a plain file, and gave a file its predecessor's mode and time.

**Cause.** Each looked once for the metadata and again for the bytes, and a branch has no version to stay at.

**Fix.** fsspec looks once. Python's `download` takes the metadata from the look that finds the bytes, and is a `Conflict` if a link has become a file or a file a link.
The command line compares the two looks, and is a `conflict` if they differ.

**Tests.** `TestACopyOutOfABranchDoesNotMixTwoFiles`, `TestALinkIsNotMadeOfTheFileThatHasReplacedItOnABranch`, and the two `…does_not_mix_two_files` of `python/tests/test_branches.py`. All failed without the fix.

**Cost.** Such a command must be repeated. Python's `download` makes one more request for each small file of a branch or transaction, and one in all for a snapshot.

After `unknown`, both clients also called it safe to merge or delete a branch again. They now add that it is not if a new branch has been given its name. Their own retries were never at risk:
`TestARetryAfterALostReplyDoesNothingToWhatHasComeSince`.
