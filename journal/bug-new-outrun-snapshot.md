# A snapshot can be outrun for ever (open)

**How it shows.** If a leader's node writes over about eight times `--max-log-bytes` (2 GiB) while a snapshot is sent, even the stretched log drops what follows it. The follower needs another, and so on for as long as
that load lasts. The group is short of a replica meanwhile. Nothing is lost, and it catches up when the load falls or the limit is raised.

**Why it is open.** To keep the entries would unbound the log. To refuse commits at the limit would stop every group of the node for one slow follower. What is needed is to slow only the writers that fill the log, and that was not tried.

**Test.** `TestAFollowerCatchesUpHoweverMuchIsWrittenDuringEachSnapshot` is expected to fail.
