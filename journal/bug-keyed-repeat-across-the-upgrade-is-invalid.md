# A true repeat across the upgrade was told to use a new key

Found by: an independent tester (a model) of the operator's tools.

**How it showed.** In three ways. A Zarr job was open during `upgrade finish`, and ran again. de1d3e55's Python had moved a folder, and this build's repeated that. This build's `cp` between namespaces was repeated by de1d3e55's.

**Cause.** The first claimed only its later absent chunks, and a key allows for all claims or none. In the second, de1d3e55 moved each file, and this build the folder.
In the third, this build has the key compare the addresses, and de1d3e55 the files.

**Fix.**

- Claims count only in a transaction that began at level 2. `Transaction.counts_absences` covers that one rise, and replaces nothing.
- In a transaction that may have a key, `fs.mv` moves each file again, as it did. Elsewhere it moves the folder.
- From level 2 on, a key that compares a caller's digest also keeps the fingerprint of the changes, and a request with no digest is compared with that. `Key.changes` covers a repeat by the released command, and replaces nothing.
  Below level 2 a key can keep only one, so `cp` gives no digest there.

**Cost.** One bit in a transaction's row, and 32 bytes in such a key's. A keyed `cp` between namespaces asks one more question, and `fs.mv` in a transaction lists its folder. Below level 2 its repeat is refused if the source has changed, as de1d3e55's is.

**Test.** `TestAJobThatWasOpenDuringTheRiseToLevelTwoIsReplayed`, `TestAKeyedCopyBetweenNamespacesIsReplayedByEitherReleasesCommandLine`, `test_a_folder_is_moved_as_the_last_release_moved_it`.

**Still open.** A job that makes a branch, moves a folder there with `fs.mv`, and merges with a key, if one run is by each release's Python.
To move each file there too was tried. `test_a_move_takes_no_half_of_a_commit` then failed: beside another writer of the branch, the move is a conflict.
The log could sum up a folder's move in both forms, but only from level 2 on, which is after most such repeats; that was not built.
`TestABranchThatMovesAFolderRepeatsOneThatMovedItsFiles` expects it.

A tester (a model) showed what the two fixes give up. Both are as in de1d3e55, and are less harm than its programs' repeats being refused.
Below level 2, a `cp` whose source has changed is told to use a new key, which `TestAKeyedCopyBelowLevelTwoIsReplayedThoughItsSourceHasChanged` expects.
And a move of each file leaves S3's folder markers behind. An `fs.transaction` with no key now moves the folder again; the rest was [`move-in-a-transaction-leaves-folder-markers`](bug-move-in-a-transaction-leaves-folder-markers.md).

**Closed.** The open cases needed de1d3e55's programs or a cluster below level 2, and neither is served any more. But any change in how a client words a job can do the same, so the advice was the fault: with a new key the job is applied twice.
The gateway now adds to the log's refusal that only another job needs a new key, and that the same job is done (`explainUsedKey`). The log's own text stays, since replicas compare it.
`TestAUsedKeySaysThatOnlyAnotherJobNeedsANewOne` takes the place of the two expected failures.
