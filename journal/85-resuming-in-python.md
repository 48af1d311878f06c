# 85. Resuming and real trees in Python

The library wrote a large upload into a transaction of its own, so a repeat sent everything again, and a rival's commit made it a conflict that its caller had not asked for.

It now does as the command line does ([journal 67](67-resuming-and-refs.md)): hash, ask, send the missing blocks ahead for a transaction to hold, and commit by naming them.
That replaced the transaction of its own, and lets one large file use several connections. The price is a second reading, so `put` and a plain `publish` still stream once.
Speed was not measured.

Downloads use the command line's partial files, under the same names and locks, so either tool can finish what the other began. A file of up to 4 MiB is fetched in one request,
without asking for its blocks first, unless one of its size is there already.

Python has no `os.Root`. Links are therefore made after all files, and every folder is resolved before the first byte is written. A link that another process plants meanwhile is not seen.

A process that is killed at half of 32 MiB, in one file or in 128, moves under 60% again, up and down (`python/tests/test_transfers.py`).
