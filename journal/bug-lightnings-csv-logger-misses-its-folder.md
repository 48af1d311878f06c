# Lightning's `CSVLogger` misses its folder

Fixed. Found with PyTorch Lightning 2.6.6, whose default logger this is where TensorBoard is not installed.

**How it shows.** Training into `varve://` raises "Missing folder" if the module has hyperparameters to log.

**Cause.** The logger calls `makedirs`, and then wants `isdir` to be true. A folder exists only while it holds a file. That is so in s3fs too, but Lightning excuses s3fs, gcsfs and adlfs by their classes.

| option | |
| --- | --- |
| Remember the folders that `makedirs` has made | A job that has made its folder and failed would find it there, and skip its work. To forget it at the first write narrows that, but a job can fail before it writes. |
| Write a marker | Each `makedirs` would be a commit, and a folder of markers alone is not listed. |
| Pass for an `S3FileSystem` | Other libraries would then call s3fs's own methods. |
| Have `makedirs` wrap Lightning's `_is_object_storage`, if that is loaded (chosen) | No other program sees a change, and Lightning treats Varve just as it does s3fs. The function is private: if it goes, the error comes back, and nothing worse. |

**Test.** `test_lightning_is_told_that_a_folder_which_it_has_made_need_not_be_there` has a stand-in, since PyTorch is too large for the tests. The real `lightning` and
`pytorch_lightning` were run by hand. Each trained twice into a namespace, a branch and a transaction, numbered its versions, and loaded its checkpoint again.
