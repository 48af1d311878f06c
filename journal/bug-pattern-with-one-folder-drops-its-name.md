# A pattern that matched one folder dropped its name

Found by: an independent tester (a model) of the clients and connectors.

**How it showed.** A nightly `mv("inbox/*", "done/")` put each night's only scene on the same paths.

**Cause.** fsspec cuts off what all the matches have in common.

**Fix.** What is cut off is the part of the pattern before its first wild part.

**What else was weighed.** fsspec's suite demands the old way of `cp`, `get` and `put` for a pattern with `**/`, or with no `*`, that matches one folder alone. Those keep it, and are refused if they would replace a file.

**Cost.** Where all the matches shared more than that, they now land deeper.

**Test.** `test_a_pattern_keeps_the_name_of_its_only_folder`, and the test after it.
