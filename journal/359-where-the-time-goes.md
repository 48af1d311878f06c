# 359. Where the time goes

## The question

On one machine with a delay line, a publish spends most of its time in the gateway's beat, at the stores and at the notaries. Separate machines add what one machine cannot show:
messages that cost their own core, hosts that withhold time, and processors of unequal speed. Before any of the waits is shortened: **do the stages have the same shares on separate machines, are the
machines busy or waiting, and what makes the slowest 1% slow?** A third of the target, on 108 servers, is the smallest cluster that has the target's load on each meta node and gateway.
