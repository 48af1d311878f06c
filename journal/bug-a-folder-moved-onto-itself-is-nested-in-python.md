# In fsspec, a folder that was moved onto itself was nested

Found by: an independent tester (a model) who read the code against fsspec 2027.1.0.

**How it showed.** `fs.mv("lab/june", "varve://lab/june", recursive=True)` succeeded, and left every file under `june/june/`. `cp` made a second copy there, even with equal spellings.

**Cause.** `mv` compared the paths as they were typed. `place_of` then took the target for a folder to move into.

**Fix.** `is_same_place` decides it once, for both: with or without the protocol or a final slash, as a `Path`, or escaped by `glob.escape`. Such a move sends nothing, and such a copy takes each file onto itself, which changes none.
A file is not the folder of its name, so `mv("a", "a/")` still moves the file `a` to `a/a`. fsspec's own `mv` would do nothing, but most of its file systems cannot hold both.

A pattern that matches only its target, such as `j*` for `june`, was still nested, though a copy in `memory://` is not. It is now one more spelling (`_matches_only_folder`).
A pattern that also matches something else takes all its matches *into* the target, as a copy in `memory://` does. A list that names its target leaves it in place.
Fifteen such calls were compared, as `mv` and as `cp`. Varve lost no file in any. `memory://` is no guide for `mv`: there most of them delete the target with all that it holds.

The `Copy` of `Client.publish` was never at fault: it takes only one spelling of a folder.

**Test.** `test_two_spellings_of_a_folder_are_one_place`, and the two after it.
