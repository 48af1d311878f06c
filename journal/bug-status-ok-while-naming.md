# status-ok-while-naming

**Found by** a reader (a model) of the limits.

**How it showed.** Just after a namespace was created, `status` said `ok` while its replicas had no notaries.

**Cause.** A node reported a group only once a naming had failed.

**Fix.** The report is worked out when it is asked for. It has each group whose leader has a naming due, and each whose voter has yet to apply the first. The list of failures is gone.

**Test.** That of `addGroups` in `internal/fleet/admin`. One on real nodes went when namespaces came to be [founded with their sets](bug-commit-before-the-first-naming.md).

**Cost.** Health is `warn` for the few milliseconds of a naming.
