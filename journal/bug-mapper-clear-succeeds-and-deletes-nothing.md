# A mapping's `clear` succeeded, and deleted nothing

Found by: an independent tester (a model) of the clients and connectors.

**How it showed.** With an fsspec from before 2027, a removal that was denied or met an outage returned normally, or as `KeyError`. Old files stayed among the new.

**Cause.** Those releases swallow every exception in `clear` and `del`.

**Fix.** For Varve's mappings the library does both itself, and passes over only what is absent.

**Cost.** None.

**Test.** `test_a_mapping_hides_no_removal_that_has_failed`, in `TestTheOldestAndTheNewestFsspec`.
