# New bug. A download of a branch gives half of one write

**Found by** an independent tester of the clients, in plain use.

**How it showed.** One atomic write replaced two files of a branch during a `get -r`, which ended with the old of one, the new of the other, and "verified". So did `sync`, `cp -r`, and Python's `download`, `get`, `cat` and `cp`. `cat_ranges` mixed two contents of one file. A transaction was the same.

**Cause.** These cannot be pinned. Their listing was of [one state](bug-new-pages-of-a-transaction.md), but each file was then looked up afresh, and a file of their own has no version to compare.

**Fix.** A listing and a `Stat` now say which entry wrote such a file (`written`). A command reads each file only as its listing showed it, or ends in `conflict`.
A call of fsspec may make many looks, as at a list of paths. Before it answers or writes, it repeats all but the last. If they still hold, they all held during the last.

**Closed since by [journal 107](107-paths-at-one-moment.md): `moved-to-and-fro`.** A look that found a path absent still holds if a file came and went. So two paths of a list can both be reported absent although one file was moved to and fro between them. `TestAFileThatIsMovedToAndFroOnABranchIsFoundAtOneOfItsPaths` is expected to fail.

**Tests.** `TestAFolderOfABranchIsReadAsItWasListedOrNotAtAll`, and `test_no_read_gives_half_of_a_write_to_a_branch`, which puts the write before each request in turn. A test of a download in `test_branches.py` had expected the newer file whole. It now expects a conflict, nothing saved, and that file from a repeat.

**Cost.** The wire has a new field in `File`, and no format changes. A read of files that others keep rewriting on a branch fails, and must be repeated; writes elsewhere on it do not matter. A `get -r` that fails so has saved some files, each as it was listed.
On a branch or in a transaction `fs.cat` of a list takes three requests a file, where it took one.

## What the fix missed, and broke

**Found by** a tester of the fix.

| how it showed | cause | fix |
| --- | --- | --- |
| A recursive `fs.cp` left out a file that was renamed meanwhile, and `cat(on_error="omit")` one that was rewritten. | fsspec swallows those errors, and the last look is not repeated. | A file that was seen and then cannot be read makes the whole call a conflict. |
| A read of one file was refused although it has nothing to agree with. | It was held to its first look. | It no longer is. `cat` and `cat_ranges` also try four times. |
| `fs.get` of a folder was refused when a file was only added. | Later looks made the listing one to repeat. | What a listing has answered counts as no further look. |
| A recursive `get` or `cp` succeeded with no files, and `ls` showed none, if the folder was published during the call. | The listing found nothing, and a later look found a folder. | For that call an empty listing means no folder. |
| `cat` of a generator said that its files were missing. | Its second try found the generator used up. | It is made a list first. |

A second tester found the last two, whose tests are `test_a_folder_that_is_published_during_a_read_is_absent_or_whole` and `test_a_read_that_is_made_again_has_all_of_an_iterators_paths`.
The other tests are `test_a_copy_of_a_branch_leaves_out_no_file_that_is_renamed_meanwhile` and `test_a_read_of_a_branch_is_not_refused_or_cut_short_for_nothing`.
That tester measured `cat` of a list on a branch at 3 to 4.5 times as long as before the fix, and of a pattern at twice, on a shared machine.
