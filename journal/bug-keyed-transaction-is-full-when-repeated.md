# A keyed transaction was `full` when it ran again

Found by: the author (a model) of the fix to keyed puts at a full quota.

**How it showed.** The repeat's first put, or its `size`, was refused.

**Cause.** Its first run had taken the room.

**Fix.** A transaction whose key is used sets no room aside. If a write into a transaction is `full`, the Python library hashes its files, and names their blocks if the namespace has them all.

**What else was weighed.** To exempt a repeat from the quota would break P150.

**Cost.** A write that is `full` reads its sources once more. A writer that sends its bytes all the same has [an entry of its own](bug-keyed-transaction-through-http-is-full-when-repeated.md).

**Test.** `test_so_is_a_keyed_transaction`.
