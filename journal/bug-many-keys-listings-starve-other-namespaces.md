# Many keys' listings starved other namespaces

Found by an independent tester (a model) of ca65e83a, which had brought it.

**How it showed.** 300 readers, each with an access key of its own, listed a folder of 10,000 files. Reads of five bytes in another namespace took 3 to 4 s. With one key for all they took 0.22 s.

**Cause.** That commit made each key in a group count as a group, and a group's first job always passes. So nothing bounded a namespace.

**Fix.** A job passes only if its key and its group both have room. All of a group's keys together get two thirds of the workers at most, and the room for waiting goes by the same rule.

**Test.** `TestTheListingsOfManyKeysHoldUpNoOtherNamespace` in `internal/metadata/host`, which fails without the fix.
