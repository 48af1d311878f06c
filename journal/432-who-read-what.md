# The access log, and traffic by namespace

**The problem.** Nobody could tell whether a reviewer had opened a dataset, or which namespace drew the bytes.

**The choice.** A line holds what the doors told `Decide`, and not the request's URL. So it is the same for every door, and cannot hold a share's link or
a presigned signature. Lines are queued in memory, and dropped with a count beyond 16 MiB. To wait for the file would let one disk stop a gateway's commits.

The log is off by default, since it wraps each reply, encodes a line, and fills a disk that nobody has sized for it. Its cost has not been measured.

The counters are always on, and are each gateway's own. To gather them in the status would put 2,500 namespaces into every node's report, and a sum
across restarts is what Prometheus does already.

| it meets | so |
| --- | --- |
| a repeated request | Each attempt is a line, and is counted. |
| a copy | The line has the paths of its first namespace only. No bytes are counted. |
| a name that is used again | A deleted namespace's counters go at the next scrape. |
| limited keys | Only an admin of the whole namespace sees its figures. |
| a full disk | Lines wait in memory, the node warns once, and requests go on. |
| expiry, branches, quotas, mirrors, backup, a mixed cluster | Nothing is replicated or sent. |
