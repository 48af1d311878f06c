# Brackets beside a star removed other names

Found by: the author (a model) of the fix to fsspec's patterns.

**How it showed.** `fs.rm("r[1]*")` removed `r1` and left `r[1]`. `fs.cp("scan[0-9]", …)` of an absent name copied `scan1`.

**Cause.** A part of a path that had a `*` went to `glob` as it was.

**Fix.** To `rm` and `mv`, only the `*` matches. `cat`, `cp`, `get` and `put` try that meaning first. If it finds nothing they take the brackets for a pattern, and the last three then replace no file.

**What else was weighed.** To be as strict in `cat` failed an older test, of `cat("**/[am]*")`; its answer names each file, so no bytes pass for another's. For `cp`, `get` and `put` no rule can do both: fsspec's own suite demands that `cp("file[1-2]", …)` copies `file1`, and that is the very call of the case, on the same kind of tree. Such a copy keeps its own name. That part stays open.

**Cost.** `rm("part-[0-9]*")` needs `fs.glob`, as its error says. So does a copy by such a pattern onto files that exist.

**Test.** `test_a_name_beside_a_star_stands_for_itself`. What is open is `test/cases/testdata/pattern-characters-still-match.py`.

## An attempt at the rest, undone

The looser rule was taken out, so that `cp`, `get` and `put` read a path as `cat` does. The case then passed. But the suite has 11 such patterns for each of the three calls, `subdir[0-1]/*fil[e]*` among them, and all 33 cases would have had to be rewritten.
Programs that are right by fsspec's rules, such as `get("2024-0[1-6]/*.nc", …)`, failed with `FileNotFoundError`.

That is a new bug which nothing can mend, since the call that must match and the call that must not are the same, on the same tree. The old bug is the lesser: it needs an absent name of that very form, and its copy replaces no file and keeps its true name.
To refuse only names that the namespace's history has had would serve a repeated job, but not `put`, nor once that history has expired. It was not built.

## A narrower attempt, not kept

Only a guess with no `*` that matches exactly one name was refused, as the case's does. That failed 15 cases of fsspec's suite, those of `fil?1` and `subdir[1-2]`.
It would also have failed `get("2024-0[1-6].nc", …)` just while one month is there, and left an absent name that matches two as it is.

## Verdict: no design prevents it

A checker (a model) who had not written this read the reason against the code and the test. It holds: the call that fsspec's suite demands is the call of the case. So the promises end here, and it is no longer listed as a bug.
`python/tests/test_copy_patterns.py` replaces the script. For `cp`, `get` and `put`, a name that exists wins, a match keeps its own name, and no file is overwritten. A folder that is copied without `recursive` changes nothing.
