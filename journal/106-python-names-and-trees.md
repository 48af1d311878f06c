# 106. A name means the same in Python as at the command line

**The problem.** Each of these came of a rule that one client had and the other lacked, or that fsspec supplied.

| what a user saw | the rule now |
| --- | --- |
| `fs.rm("scan[1].tif")` deleted `scan1.tif`. | A name that exists is taken as it is, in `rm`, `mv`, `cp`, `get`, `cat` and `put`, and so are the folders at the start of a pattern. |
| `log` of a folder was empty without its slash, and `ls` and `diff` of `run1` took in `run10`. | An address is the file or the folder of that name. A path that is absent is `NoSuchFile`. |
| `fs.mkdir` of a namespace made nothing. `rmdir`, and `mv` or `rm` of a listed folder, did nothing. | `mkdir` makes it, and the others raise. So does a name that is missing from a recursive call's list. |
| An upload from Python changed the type of every file that the command line had sent. | Both have one table, and one file of cases tests both. |
| A model cache was published as the text of its links. | A link that leads out of the folder is refused. fsspec's `put` left out a linked folder in silence, and refuses it. |
| `IMG.tif` replaced `img.tif`. | Two files that would land on one name are an error, before any is saved. |
| An untrusted certificate was tried for 15 seconds, and was then `Unavailable`. | Once every listed gateway is refused it is `Invalid`, and names `ca_file`. One alone is passed over, since its address may have become another cluster's. |

**Patterns.** To override `expand_path` is not enough. fsspec asks `has_magic` again when it decides where a file goes, and would copy `scan[1].tif` into a folder called `out.tif`.
To escape the name has the same fault. So the library pairs sources and targets itself, and hands fsspec two lists, in which it takes nothing for a pattern. fsspec's own abstract suite checks the pairing.
A name that does not exist is still a pattern, so a repeated `rm("scan[1].tif")` does match `scan1.tif`. `rm_file` never takes one.

**`makedirs`.** It could make a missing namespace, as `mkdir` does. But `fsspec.open(…, "wb")` calls `makedirs(parent, exist_ok=True)` before every write, so each typo by an admin would have become a namespace.
With `exist_ok` it only checks that the namespace exists, by the request that the first write makes anyway.

**`ls` of an absent path.** An empty iterator is a true answer, and one of our own examples relied on it. But a job that loops over a mistyped folder then succeeds with no work done. The error won, and the example asks `exists`.

**Two names, one file.** To compare inodes afterwards finds the loss only once it has happened, and network file systems make up their inode numbers. To refuse all names that differ only in case would refuse them on Linux too.
So such names are only suspects, and the folder is asked, with an empty file that is spelt like one and sought as the other. The same check caught a bug that nobody had reported: `fs.get(["june/a", "july/a"], folder)` kept one of the two.

**Text.** `json.loads` of bytes already took a config with any mark. OpenSSL does not read an authority's file in UTF-16 or with bare carriage returns, so that file is now decoded as the config is.

**Tests.** `python/tests/test_names.py`, `test_trees.py`, and the last four of `test_access.py`.
