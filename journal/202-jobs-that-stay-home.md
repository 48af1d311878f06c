# 202. Jobs that stay with their home

## The problem

At `--load 1.5` the generator's 1,500 jobs held 6,900 connections, and above load 4 one process ran out of its 20,000 descriptors. And just past the rate that holds, it spent 40 µs a commit on handshakes and on asking about namespaces.
A real job has one namespace and one connection. [148](148-jobs-behind-a-backlog.md) had cured only a part of this.

## Four causes

| cause | now |
| --- | --- |
| Neighbours on the line of namespaces had different homes. | The line is sorted by home. Each namespace keeps its share, and the arrivals their times. |
| The client asked about each new namespace at a gateway of its own choosing. | It asks the gateway that it used last. This spares real clients a handshake too. |
| Each job kept a descriptor in reserve, since the pool dialled before it closed. | It closes first. One job in four has a reserve. |
| An arrival took the nearest idle job, however far. After a stall few are idle, and all of those connected to other homes. | A job stands in only within 32 places, until 255 arrivals wait for each job. |

Behind a long backlog a job now takes its own place's arrivals first.

The last row makes some arrivals wait while a distant job is idle. The workloads allow jobs to be bound, and the wait is counted. It needs 65 busy jobs in a row, so a group of under 34 jobs is as it was.
It was first lifted as soon as one arrival waited for each job. That left overload as it had been.

## What it gained

One process runs the 10,000 jobs of `--load 10`. With three times the load that 16 cores can carry:

| | commits a second | best seen on that cluster | generator, µs | allocations |
| --- | --- | --- | --- | --- |
| any job takes any arrival behind a backlog (`--data 0.1`, 9 s) | 10,827 | about 12,900 | 268 | 82 |
| jobs keep within reach (`--data 0.3`, 15 s) | 15,049 | 14,138 | 170 | 48 |

The second run also had more paths, so fewer conflicts, the second change of the table, and [204](204-pacing-handshakes.md). **This is mostly a gain in the measurement, and not in the store.**
Under lasting overload the namespaces' shares now follow their jobs, so a quick one can get more than its share.

**Descriptors still bind a lone generator under overload.** With 1.6 for each job, those at the border of two gateways connect again and again: four dials in five were such repeats.
Taking their own place's arrivals first, with descriptors shared by the namespaces in reach, brought 74 allocations a commit down to 58. With descriptors enough it is 50. Above load 7, use `--part`.

## Two bugs on the way

Arrivals that are due together wake each other in a chain ([201](201-waking-by-the-beat.md)). At the end of a run the crew closed a worker's channel before its turn had come, and the generator panicked.
And a request's memory was used again while its resending was still in doubt. Each has a test.
