# A manual by reader

> **Superseded** by [entry 357](357-a-manual-for-newcomers.md).

The documents had grown to 40 pages and 87,000 words, a page for each mechanism as it was built. An operator needed seven of them, and a researcher five.
The pages on the design listed most of the code's timers, so each change of a constant outdated one.

## What was done

| pages | from | words before; after |
| --- | --- | --- |
| `guide` | commands, transfers, branches, names, console | 7,800; 6,700 |
| `operating` | operating, protection, security, backup, lost majorities, and the parts of others on staged bytes and a cluster's commands | about 10,000; 9,100 |
| `architecture`, and three in `design/` | 13 pages on mechanisms | 20,500; 8,400 |
| `testing` | faults, scenarios, workloads | 5,300; 5,500 |

The two guides were only gathered, since programs rely on what they say. The design was written anew: what happens, why, and an example.
Constants that only tune were dropped, as the code has them. Limits that stood among them moved to `limits.md`. The whole is still twice the 35,000 words that were aimed at:
the list of promises, its checker, the limits and the generated reference are 29,000 by themselves. A test now follows every link and anchor.

## Recipes

`docs/recipes.md` runs in a test from top to bottom, but for the mount, which needs FUSE. All its tools worked with Varve at the first try.

The first Delta recipe failed one run in four, with every answer right: Python aborted as it exited ("terminate called without an active exception").
With `to_pyarrow_table` as the last call, 4 of 12 further runs did so. With Delta's own query engine none of 36 did.
