# 425. A mount

**The problem.** Programs that need a path could read a snapshot only through `rclone mount`, which checks nothing, holds no version, and read 203 random files a second.

**What is checked.** A client knew only a block's SHA-256, so a tile of a GeoTIFF would cost 64 MiB.

| option | |
| --- | --- |
| Fetch whole blocks | A small read waits for 64 MiB. It remains for blocks without slices. |
| Take the gateway's word for ranges | A cache on the disk needs a check of its own anyway. |
| `Stat` gives the hashes of slices, which the rows already have (chosen) | A read costs 2 MiB, and a stream is many requests side by side. XXH3 finds damage, but no forgery. |

**Small files** come in groups of 128 neighbours, once four of a folder have been opened. For a reader who picks at random that pays only while they stay cached, so it ends when half of the cache's size has been fetched.
A folder of over 10,000 names is listed only for `readdir`. Until then a look-up lists the names that begin alike.

**The cache** is files named by their hashes, with no index and no sync. A sweep by their times keeps it within its size.

**Signals.** The mount ignores FUSE's interrupts. A program that gets any signal while it touches a mapped file would otherwise get `SIGBUS`. So a reader may wait for `--retry-for` before it can be killed.

**How it meets the rest.** It writes nothing but its hold, which is a read-only transaction that is taken again if it lapses. Branches and transactions are refused. A name that is used again is another namespace, and gives errors.
A gateway of an earlier release gives no slices' hashes, and whole blocks are fetched.

**Tried by hand:** `from_pretrained` of all-MiniLM-L6-v2 gave the same outputs as from a local folder, rasterio the same window, and a PyTorch loader of four processes all 20,000 files. go-fuse's splicing logged an error for each MiB, and is off.

**The figures** are from `lab/bench/mounts.py`: three runs each in turn, with an empty cache, at a load of over 150 on 32 cores. They vary too much to show more than the order.

| | `varve mount` | `rclone mount` | `varve get` |
| --- | --- | --- | --- |
| random files of 8 KB, a second | 151; 1,621; 1,439 | 34; 71; 59 | |
| streaming, MB/s | 386; 696; 592 | 34; 56; 137 | 791; 274; 205 |

Ten times rclone's rate, and 80% of `get`'s, were each met in the last two runs and missed in the first.
