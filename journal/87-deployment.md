# 87. Settings, formats, logs and upgrades

**Settings** are the flags of `serve` and nothing else: a line of the file, or a variable, sets the flag of its name. A second schema would drift from the first.
The file is YAML and not the clients' JSON, since an operator wants comments. A name that is no flag is refused, so a misspelling is not a silent default.

**Formats.** Every record had a version already, but each part met a newer one by itself, late, and some would have taken it for damage: a replica that cannot read an entry stops, and is replaced.
So one checksummed record is read before any part opens. If it is missing or has rotted it is written anew, since a flipped bit must not cost a node. Older formats are refused too, as nothing converts them.

**A request's ID** is the one that rule 9 has already, which lasts through retries and across gateways. A second ID in a header would cost every small commit its making and parsing.
A write that goes well is not logged: it costs two readings of the clock and one observation in a histogram, 133 to 180 ns and no allocation.

**The guide was followed** on twelve network namespaces, each with its own host name, a user without rights, the token and TLS, under `publish.json` at 0.03 (about 380 requests a second).
A machine was killed and replaced. In another run, with the default timers, all twelve were upgraded from e7d438a to 1f5aed4 in 5 minutes. Of 224,009 calls in 10 minutes none failed, there was no election,
and the audit was clean. Small commits had a p99 of 185 ms and took at most 1.1 s, on a machine that was overloaded by other work, so the run says nothing of speed.

Stumbles:

- `varve version` said "unknown" where Go's stamping of the commit is turned off. `make` now gives the linker the version.
- After a machine was replaced, health was `ok` while thousands of packs were "due". They were the new disk's share. The line now says "to rebuild or move".
- `ok-to-stop` said no for about a lease's life (65 s) after every two or three restarts, since restarted stores were not checked yet. The guide now says so. Right after a machine was replaced it said no
  for two to three minutes, even with leases of 10 s. That is safe and slow, and its cause is not found.

## On separate machines

The guide was followed again, from its text alone, on eleven virtual machines of one core in four zones, with a twelfth for the operator. Timers were the defaults. systemd 252 ran the unit,
as the first process of a namespace, since the machines do not boot with it. The load was `publish.json --load 0.02 --data 0.1 --namespaces 20`, about 250 requests a second, beside a snapshot of 1,012 files and 292 MiB.

| step | result |
| --- | --- |
| Setting up | All eleven were up 8 s after `init`. A lab's key made its own namespace. |
| The founder's machine, which led the root, destroyed | The snapshot read back equal while it was gone. In 170 s no call failed and no answer was wrong. The slowest took 2.0 s, and 96% of small commits were on time, so the run does not hold as a benchmark. |
| A new machine under its name, 86 s later | It joined in 0.2 s, and nothing was due 18 s later. The snapshot read back equal, and its audit was clean. |
| Upgrade from 3d53d86 to 258f065 | 263 s for eleven, of which 230 s were five waits for `ok-to-stop`. In 400 s no call failed, there were 136 hand-overs and no election, and small commits had a p99 of 32 ms and took at most 0.9 s. All 45,700 paths read back, and 21 audits were clean. |
| The unit | It started a killed node again, and did not after a misspelt setting. |

Stumbles, there and in a review on one machine:

- A machine's host name changed to one that led nowhere, and its node restarted. For over two minutes it was silent to the gateway that was asked, an audit missed its shards, and **health was `ok`**, so no alert would have fired.
  It was never marked down, probably since its watchers had dialled the old address first and kept their links. `NODE_SILENT` now also names a node that has answered none of a gateway's statuses for 30 s.
  To warn at the first missed answer was rejected: a busy node misses one.
- A node with a wrong address from its start logs "serving", and the remedy for `NODE_DOWN` said only to start it. It now points to the address, and the guide says that host names must resolve.
- The remedy for `GROUP_NO_MAJORITY` pointed to `varve node ls`, which shows dead nodes as up while the root is down.
- "Copy the token there" read as the data folder, and the copy was left lying.
- `ok-to-stop` said that stores "have crashed" after clean restarts.

The image built with Buildah, and its node joined as user 65532 in a chroot; crun refused that machine's cgroups. Debian has no Grafana.
