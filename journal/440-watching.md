# 440. Watching for new versions

**The problem.** Jobs had to poll `log`. 5,000 jobs that each poll ten times a second are 50,000 fresh reads a second, each of which two
replicas answer. That is as much as the main job.

## The options

| option | why, or why not |
| --- | --- |
| The leader pushes each version to the gateways that have subscribed. | It would be soonest. But it puts work and state on the path of every commit, needs its own proof that a version may be acknowledged, and its own handling of a change of leader. It was not built. |
| A stream from the gateway to each client. | It saves a request for each reply. But proxies buffer streams, and both libraries' failover is built on requests. It was not built. |
| Each gateway polls with the existing `Feed`. | It needs no new query, but reads every changed file's row and blocks, for a watcher who wants none. |
| **Each gateway polls with a query of its own, and clients make long polls.** | It is an ordinary fresh read, so it is confirmed as any other is, and no commit knows of it. The price is 25 ms of waiting on average, and 20 queries a second for each watched namespace at each gateway. |

The answer lists the folders that each version has changed. The gateway files the versions by folder once for each poll, and wakes only the
watchers of those folders. So a quiet folder's watcher costs a request every 5 s, however busy its namespace is. A commit of over 1,000
changes lists no folders, and each folder's watcher then asks once by itself.

**A wrong guess.** The door counts answers that take over 120 ms as a sign of a queue, and tells all clients to stop hedging. Idle watchers
would have made every gateway look busy for good, so their requests do not count.

**Measured once,** on six nodes in memory, on a machine of 32 cores that other work kept full. `hot.json` ran with a tenth of its data, and 5,000
watchers followed the hot namespace for 35 s: 500 of them a folder that was written, and the rest quiet ones. 134,019 versions arrived, after
50 ms at the median, 112 ms at p99 and 194 ms at most, counted from the leader's stamp, which is before the commit's acknowledgement. The load
made 10,200 commits a second with none wrong. It missed its limit on latency (p99 87 ms), and no run without watchers was timed beside it, so
what they cost is not known.

## How it meets the rest

| with | what happens |
| --- | --- |
| expiry | A watcher holds nothing. If the next version has expired, that is `not_found`. Thinned versions count as expired, since their changes are gone. |
| branches, transactions, a copy | Each is one version once it commits. A watch takes no ref. |
| a repeated request | A watch changes nothing, and a replay makes no version. |
| a name that is used again | The libraries keep to the namespace's ID, and a number of the earlier namespace is `not_found`. |
| quotas, a full disk | It writes nothing. |
| limited access keys | It shows what the log of that folder would. The right is checked again after the wait. |
| mirrors | A mirror's watcher may be ahead of it, and waits. The first version after a forced promotion is marked. |
| backup and recovery | The recovery's version is marked, and goes to every folder's watchers. A number within the gap is `lost_version`. |
| a mixed cluster | It needs level 3, since an older replica does not know the query. |
