# A pattern in a list dropped the folders that it matched

Found by: an independent tester (a model) of the clients and connectors.

**How it showed.** Each night's `mv(["runs/*/out.csv", "runs/*/out.log"], "archive/")` replaced the last night's files.

**Cause.** [The fix for one pattern](bug-pattern-with-one-folder-drops-its-name.md) left lists out, whose matches were taken for listed names.

**Fix.** They keep their path from the pattern's first wild part on, too.

**Cost.** They may land deeper than before, and a pattern in a list is expanded twice.

**Test.** `test_a_pattern_in_a_list_keeps_the_folders_that_it_matches`.
