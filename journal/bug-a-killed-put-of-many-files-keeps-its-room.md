# A killed put of many files kept its room for an hour

**The bug.** Over 50,000 files, `put -r` and `sync` [staged changes and bytes in one transaction](424-five-million-files.md), and a repeat began another. The first then stayed for an hour, even after the repeat had succeeded.
An idle transaction counts against the cap on staged bytes, so other uploads were `overloaded`. So was the repeat itself, if the first run had passed the cap and much was left to send.

| option | |
| --- | --- |
| The repeat goes on in the earlier transaction | That may have files which are no longer wanted. |
| The repeat aborts it, once it has named its blocks | It cannot tell a dead run from another that is sending to the same address. |
| Bytes go to a holder, as those of a smaller upload do (chosen) | The repeat takes that over. If another run aborts it, only time is lost. The stores read the new blocks back. |

The transaction with the changes now ends at any failure, and five minutes after a kill. A conflict no longer says that it stays open, and labels on a write to a branch are refused, where they were dropped.
