# Seeing a full cluster coming

**Problem.** The only warning was 15% of free room on the stores, and none for metadata. Nothing said which folder or snapshot held the room.

**`du --history` is a scan, and not a set of counters.** Counters by folder would cost every commit a row, and what a snapshot alone keeps changes
whenever another is removed. The scan goes through the kept files and then the changes that expiry has not passed. Both are in the order of
(version, path), so one cursor serves while expiry moves a file from one to the other. A file lies in a run of snapshots, so each adds to two
steps, however many have it. It counts sizes of files: to know which blocks a removal frees would take their counts of references.

A file counts under the keeper that lasts longest. So in a namespace that keeps everything, the snapshots' column is what no thinning would free.

**The forecast goes by the namespaces' own sizes, and not by free room.** Free room also moves with the kept log, the trash, compaction and other
programs. Each meta node samples its replicas' rows and their bytes on the stores, 60 times an hour. A leader alone counts for the stores, and a
replica that arrives adds nothing.

A slope through the samples would warn of one large upload. So the window is cut in thirds, their lowest points are compared, and the rate is the
lesser of the two slopes. The price is that new growth is seen in full only after two thirds of an hour, and that a job which writes for a few
hours each day warns while it runs. A restart forgets the samples, and there is no warning for ten minutes.

Where one disk holds both a node's rows and its shards, each forecast leaves out the other's growth.

**How it meets the rest.** Both only read. `du --history` needs level 3, since a second replica must give the same answer, and the right to read
the whole namespace. A node of 120cca21 reports no growth, so a mixed cluster's rate is too low. Only an admin sees the status, and the metric
names no namespace.
