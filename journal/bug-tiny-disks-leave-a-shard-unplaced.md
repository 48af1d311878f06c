# A full cell of very small disks can have no place for a lost shard

**Open.** Found by repeating tests, in [journal 450](450-tests-that-do-not-depend-on-the-machines-speed.md).

**How it shows.** On a model of the map, five full disks of 48 shards each leave a shard without a place in about 1 run of 30, once one of them is lost. None of 80 runs did with 200 shards a disk.

**Cause.** The room that is kept for repair is then only a few shards, so rounding uses up its slack.

**Why it is open.** More room at every size cured it, but cost disks of mixed sizes two points of their room. It has no test.
