# A true repeat across the upgrade was told to use a new key

Found by: an independent tester (a model) of the operator's tools.

**How it showed.** In three ways. A Zarr job was open during `upgrade finish`, and ran again. de1d3e55's Python had moved a folder, and this build's repeated that. This build's `cp` between namespaces was repeated by de1d3e55's.

**Cause.** The first claimed only its later absent chunks, and a key allows for all claims or none. In the others, the two releases ask for different changes.

**Fix.** Claims count only in a transaction that began at level 2. `Transaction.counts_absences` covers that one rise, and replaces nothing.

**Cost.** One bit in a transaction's row.

**Test.** `TestAJobThatWasOpenDuringTheRiseToLevelTwoIsReplayed`.

**Still open.** The other two. Nothing applies twice, but the advice is wrong. A released client cannot be taught the new form. This build's Python could try the old form after a refusal, which was not tried.
`TestAKeyedCopyBetweenNamespacesIsReplayedByTheLastReleasesCommandLine` expects it.
