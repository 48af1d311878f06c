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
A key that is wrongly used for a new branch of the same name now gets the old version, as `replayed`, where it was `invalid`. The branch stays open. With the ID it is still `invalid`.

## Still open

With neither a key nor an ID, a repeat is byte for byte what the later branch's owner would send, and that must work. The libraries' own retries are safe, since they keep one request ID.
A key whose first merge never arrived knows no branch either. Never to give a name twice would close both, and break the promise that a name is free again.
`TestAMergeOrADeletionByNameAloneIsRepeatedOnALaterBranch` expects `branch-by-name-alone`.

A key from before format 4.10 has no name. Its repeat is `invalid` if it meets a later branch, and the message gives the key's version.
