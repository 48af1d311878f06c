# Lightning's `CSVLogger` misses its folder

Open. Found with PyTorch Lightning 2.6.6, whose default logger this is where TensorBoard is not installed.

**How it shows.** Training into `varve://` raises "Missing folder" if the module has hyperparameters to log.

**Cause.** The logger calls `makedirs`, and then wants `isdir` to be true. A folder exists only while it holds a file. That is so in s3fs too, but Lightning excuses s3fs, gcsfs and adlfs by their classes.

**Why it is not fixed here.**

| option | why not |
| --- | --- |
| Remember the folders that `makedirs` has made | `fsspec.open` makes the parent of each file that it writes. A folder whose write had failed would seem to be there, and a job would skip its work. `cp` and `mv` also go by `isdir`. |
| Write a marker | Each `makedirs` would be a commit, and a folder of markers alone is not listed. |
| Pass for an `S3FileSystem`, or replace Lightning's function | Other libraries would then call s3fs's own methods, and Lightning's function is private. |

Over s3fs, the same training wrote its parameters, metrics and checkpoint into a namespace and into a branch. The sound fix is for Lightning to ask the file system whether it has folders.

**Test.** `test_a_folder_is_there_once_it_has_been_made` is expected to fail.
