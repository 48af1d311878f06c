# Bug. A repeated merge met a later branch of the same name

**How it showed.** `branch merge varve://NS@fix --key job-1` made version 1, and somebody made a new branch `fix`. The same command then got the other's version 2, or `not_found` with "nothing was applied", or
"use a new key", as the later branch was merged, deleted or open (P18, P75). With no key it published the other's unfinished branch, and `branch rm` deleted it.

Found by: an independent tester of the core.

**Cause.** A branch's fate is a row under its name, which the next branch overwrote. That row answered before the key was looked at, and nothing in a request said which branch it meant.

**Fix.** Two things can now say so (`branch_names.go`).

- A key's row has the names of the branches whose merges it answered, and is asked first. That includes a merge that found its branch merged already, whose key was not recorded before.
  The later branch is left alone, unless it holds just what the key published: a job that runs again must end its branch, as it did before.
- A branch has an ID, the index of the entry that began it. A merge or a deletion may give it, and the handles of both libraries do. When a name is given again, the old fate moves to a row under the name and the ID.

Entries have the flag `tells_branches_apart`, so old logs replay as they did.

**Test.** `branch_names_test.go` in `internal/metadata/namespace` and in `test/endtoend`, and `test_a_repeat_leaves_a_later_branch_of_its_name_alone` in Python.

**Cost.** New fields in the API, the entries and two rows. One row for good for each branch that has ended, where it was one for each name.

## The fix's own bug: success with nothing published

**How it showed.** A job made `fix` again with corrected data, and merged it with its old key. It got exit 0 and the old version, and its changes stayed on the branch (P19). Before the fix that was `invalid`.
It was the same for a key that had been sent once before its branch was made, and had got the last branch's version.

Found by: an independent tester of the fix.

**Cause.** A key that knew the name was taken for a repeat, although the request could as well mean the open branch.

**Fix.** With no ID, and the name's branch open with anything but what the key published, the merge is `invalid`. The message names the key's version, says that the open branch was not merged, and advises no new key. That is true of both meanings.

**Test.** `TestAKeyedMergeDoesNotSucceedAndLeaveItsNamesBranchOpen`. The tests above expected a replay beside an open branch, and now expect this refusal, and a replay with the ID.

**Cost.** A true repeat with a key alone is refused while a later branch is open, and must read its version in the message. So is a job that runs again with a `KeyDigest`. A key that came too early cannot merge its branch, which it could before the first fix.

## Still open

Closed since: see [103](103-a-later-branch-needs-its-id.md).

With neither a key nor an ID, a repeat is byte for byte what the later branch's owner would send, and that must work. The libraries' own retries are safe, since they keep one request ID.
A key whose first merge never arrived knows no branch either. Never to give a name twice would close both, and break the promise that a name is free again.
`TestAMergeOrADeletionByNameAloneIsRepeatedOnALaterBranch` expects `branch-by-name-alone`.

A key without the ID is as ambiguous. A true repeat is refused while a later branch is open (P18, P75). Once that has ended the key gets its version, which is wrong for one who used the key again for that branch, if another had deleted or merged it meanwhile (P19).
To refuse then too would refuse every late repeat for good. `TestAKeyAloneCannotTellARepeatFromALaterBranchsMerge` expects `branch-by-key-alone`.

A key from before format 4.10 has no name. Its repeat is `invalid` if it meets a later branch, and the message gives the key's version.
