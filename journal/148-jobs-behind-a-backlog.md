# 148. Jobs keep to their namespaces behind a backlog

## The problem

In the generator's profile under overload, 15% of its CPU went into `GetNamespace`. A job that ended took the oldest arrival of all, wherever that lay. So each job came to meet all 200 namespaces, asked about each,
and connected to a gateway of every home. Real jobs stay with their namespace. This load began just when the store had fallen behind, and kept it there.

## Options

| option | |
| --- | --- |
| give a waiting arrival the namespace of the job that takes it | The workload allows it, but quick namespaces would then get more than their share, which flatters the store. Not built. |
| a queue for each job, without bound | The same in the end, and memory grows with the backlog. Not built. |
| **draw up to four waiting arrivals for each job, and let a job take the oldest near its place, or else the nearest** | The arrivals, their times and the mix are as before, and none waits while a job is idle. |

Arrivals no longer start strictly in order once every job is busy. With the workloads' numbers of jobs, operations then take 80 ms on average, and the run has failed already.

## What it gained

`publish.json --load 2.7` on 16 cores, the same servers, one run of 12 s each on a disturbed machine: 7,950 commits a second before, and 14,664 after. The second also had the smaller changes of [119](119-the-generator-and-the-client.md), which are worth about a tenth of the generator.
**This is a gain in the measurement, and not in the store.** It changes nothing in a run that holds.

Jobs still drift to a namespace that is slower than the rest, since its arrivals fill the queue.
