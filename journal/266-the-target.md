# The target, on 400 stores

## The question

Does `tidewater.json` at load 1, with its 30 million blocks on 400 stores, hold for five minutes? If it keeps pace, does it come through the faults of issue 34 with nothing wrong or lost?
One machine cannot tell: the shards take 1.5 TB, and 500 processes on it carry a twentieth of the load.

By the figures of [entry 265](265-the-busiest-namespaces.md), the smallest set with slack is 400 stores of one core, 48 meta nodes of two, and 40 gateways of three, in four zones.
Eleven generators and the checker have four cores each. That is 664 cores.

A minute into the first run, the hosts were withholding 70 cores from these machines, and over half of what a third of the generators, gateways and meta nodes asked for.
So there is a second question: does it hold once the most starved generators and gateways are exchanged for others?
