# A recursive `cat` failed on its own folder

Found by: an independent tester (a model) who read the code against fsspec 2027.1.0.

**How it showed.** `fs.cat("lab/june", recursive=True)` raised `NoSuchFile` for `june`.

**Cause.** That release's `cat` asks `expand_path` for `withdirs=False`, and Varve's dropped the option.

**Fix.** `expand_path` obeys it, and `assume_literal`, which was the only other option of fsspec's that it dropped. The other methods that the file system overrides were compared with that release's, and take all that it passes.
With an older fsspec, a recursive `cat` reads the folders too, over any file system.

**Cost.** With `withdirs=False` the call keeps to one version, so that its listing also says which names are folders.

**Tests.** `test_expand_path_obeys_the_options_that_fsspec_gives_it` and `test_a_recursive_cat_gives_a_folders_files`.
