# Bug. A download to a descriptor replaced the job's log

**Found by** an independent tester (a model) of the clients and connectors.

**How it showed.** `varve get FILE /dev/fd/3 3>>job.log` lost all that the log held, and all that the job wrote later.

**Cause.** Only standard output was known. Any other name was followed, and a new file renamed over its target.

**Fix.** A descriptor's name, or a link to one, is written into. Standard output and error, and one that appends, keep what they have, as in Python. That holds for a manifest too.

**Cost.** A failure can leave a part of the file there, as in a pipe.

**Test.** `TestADownloadToADescriptorKeepsTheLogBehindIt`.
