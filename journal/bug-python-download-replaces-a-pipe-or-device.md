# A download replaced a pipe, a device or a link

Found by: an independent tester (a model) of public bug reports.

**How it showed.** The pipe's reader waited for ever, and the link's target kept its old bytes.

**Cause.** Every file was renamed into place.

**Fix.** Where the caller names the very place, a link is followed, and a pipe or device is written into, as `varve get` does.

**Cost.** Each block is held in memory until its hash is checked.

**Test.** The cases of `python/tests/transfers.json`, which `test_transfer_cases.py` runs through the command line, `Client` and fsspec.
