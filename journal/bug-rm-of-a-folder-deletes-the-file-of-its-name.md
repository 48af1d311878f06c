# Removing a folder deleted the file of its name

Found by: an independent tester (a model) of the clients and connectors.

**How it showed.** With both `model` and `model/`, the repeat of `rm("model/", recursive=True)` deleted the file. `mv("log/", "old/")` put the file `log` over the file `old`.

**Cause.** The final slash was dropped before the path was expanded.

**Fix.** A name or a pattern with a final slash never stands for a file.

**Cost.** One more look for each such name.

**Test.** `test_a_final_slash_never_means_a_file`.

**What a later tester (a model) found,** as `emptying-a-folder-still-deletes-the-file-of-its-name`. The file also went with `model/**`, a new Zarr store and a mapping's `clear`, and was replaced by a write to `model/`.
The first three now mean only the folder, and such a write is refused. [`fsspec.open`](bug-fsspec-open-drops-a-final-slash.md) and [listings](bug-listing-of-a-folder-names-the-file.md) were mended later. `test_emptying_a_folder_spares_the_file_of_its_name` and the test after it show them.
