# 93. What an entry does goes by a level

Tables are flushed late, and a replica that starts applies its log again. Replicas that were killed at different entries
then apply the same entries under different builds. If a fix has changed what one does, they differ for good, and a commit that was
acknowledged can become a conflict. Format 4.10 met this with a switch on the entry for each fix: seven, and one more that was set at times. The next
round of fixes would have added about ten.

## Options

| option | why not |
| --- | --- |
| One more switch for each fix | Seven make 128 sets of rules, of which one ships. The tests ran others (journal 94). A query cannot see a switch. |
| The level only on each entry | It would do for commands, but has no moment at which rows can be converted, and a leader of an older build could lower it. |
| A command of its own that raises the level | Each new leader would have to log it before any other, and hold its clients meanwhile. Every idle namespace would be woken after an upgrade. |
| **Each entry names the level that its leader asks for, and the header keeps the highest** | Chosen. The first new command runs by the new rules, with no round, message or timer more. |

The field takes 2 bytes of an entry, where the seven switches took 21. It covers a crash or a stop before an upgrade, and replaces them all.

## Three things that were not obvious

- **A namespace is founded at level 0, always.** The first idea was to found it at the newest. But each founder writes the first rows itself, and one may
  get to that only after the upgrade. Its rows would differ from the start. The root has one founder, so it does begin at the newest.
- **The root's level is in the map, and its raise is an epoch.** Two maps of one epoch must be equal. It is also where a rolling upgrade will need it:
  leaders would ask for the map's level in place of `level.Newest`, and `upgrade finish` would be the one command that asks for more. There are two such places, `replica.stamp` and `cluster.NewEntry`.
- **The work that a step counts is part of its rules.** It decides where a piece ends, and so which entry makes a version. One more row read at level 0 is a change.

A level that a build lacks stops the replica, at the entry or when its rows are opened. The data format is 5.10 and the wire's 4, so f68191e refuses the directory and the links.

## How level 0 is kept the same

A gate is easy to forget, and a test with real builds seldom shows it (journal 95). So f68191e's own machines were recorded. In a copy of that commit,
`Seed` and `Apply` noted every log of the package's tests, with the switches set as its leader sets them. Each log was applied again from blank tables, for a hash of each result, of the header
and of the work, and of all rows at the end. Then logs were picked, greedily by blocks of code reached for each byte.

| recording | logs and entries made | kept | blocks reached, kept / all | size |
| --- | --- | --- | --- | --- |
| namespace, format 4.10 | 3,078 and 743,898 | 197 and 37,965 | 2,249 / 2,251 | 546 KB |
| namespace, 2.10 then 3.10 then 4.10 | 1,516 and 364,593 | 97 and 25,900 | 2,197 / 2,199 | 290 KB |
| root | 137 and 13,367 | 47 and 6,728 | 455 / 455 | 46 KB |

The first replays in 2 s. It reaches only what those tests reached: not the root's archive, which needs 15,000 namespaces.
When level 1 is released, record it in the same way.
