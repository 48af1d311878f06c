# Python's listings lost their version

Found by: an independent tester (a model) of the clients and connectors.

**How it showed.** With five versions kept and a busy writer, `find`, `ls`, `glob`, `du` and `walk` of 25,000 files raised `NotFound`, though they had named no version.

**Cause.** A listing kept to its first page's version, and took no hold.

**Fix.** Where versions expire, `Client.ls` holds its version from the start. fsspec's listings begin again under a hold if they have a second page. A listing that is given up ends its hold.

**What else was weighed.** To hold the first page's version comes too late in a busy namespace. A listing at a version that the caller has named, and `diff`, still take no hold.

**Cost.** One more request for `Client.ls` and for a long listing, and two entries of the log where versions expire.

**Test.** `test_a_listing_holds_its_version`.
