# The target, on 400 stores

## The question

Does `tidewater.json` at load 1, with its 30 million blocks on 400 stores, hold for five minutes? If it keeps pace, does it come through the faults of issue 34 with nothing wrong or lost?
One machine cannot tell: the shards take 1.5 TB, and 500 processes on it carry a twentieth of the load.

By the figures of [entry 265](265-the-busiest-namespaces.md), the smallest set with slack is 400 stores of one core, 48 meta nodes of two, and 40 gateways of three, in four zones.
Eleven generators and the checker have four cores each. That is 664 cores.

A minute into the first run, the hosts were withholding 70 cores from these machines, and over half of what a third of the generators, gateways and meta nodes asked for.
So there is a second question: does it hold once the most starved generators and gateways are exchanged for others?
No more than 500 machines could be had, so that was not tried.

The first run left a question for a second set of machines: with [starved machines passed over](267-starved-machines.md), gateways to spare for that, and [a window that lets a backlog through](268-a-window-that-stayed-shut.md),
does it keep pace, does it hold, and does it come through the faults? That set has 400 stores of one core, 36 meta nodes of three, and 52 gateways of four. With the generators it is 764 cores.
