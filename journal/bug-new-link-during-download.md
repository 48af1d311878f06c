# New bug. A download follows a link that is made while it runs

**How it showed.** `limits.md` admitted it. If another program, such as a second download, made a link where a folder was due, Python wrote through it to anywhere,
and the command line overwrote other files within its folder.

**Cause.** Both looked for links first, and then wrote by name.

**Fix.** Each file's folder is opened step by step, by no link, and all is done through that handle (`enter` in `cli/download.go`, `entered` in `_trees.py`).

**Tests.** `TestALinkThatIsMadeDuringADownloadIsNotFollowed`, and `test_a_link_that_is_made_during_a_download_is_not_followed` in Python.

**Cost.** A few system calls for each folder above each file.
