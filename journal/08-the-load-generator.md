# The load generator

Every later decision will rest on the figures of `varve-lab load`, so the risk was a generator that flatters: one that slows down
when the store does, forgets what it never sent, or accepts any bytes. `docs/testing.md#workloads-and-their-reports` says what it does. This entry says why.

The measurements below were short, and made on a 32-core machine that was busy with other work (a load average between 10 and 120).
They compare designs side by side. They are not the baseline.

## Waiting costs no memory

Load is open loop, so under overload the operations that are due pile up without limit. A bounded queue would have to drop some and
explain them. But arrivals are a seeded random sequence that does not depend on the answers, so the queue need not exist: one
goroutine draws the next arrival only when it has handed out the last, and stamps it with the time at which it was due. At the end it
draws the rest and counts them as misses. In the test of a 2 s stall at 500 a second, over 480 operations must be charged more
than a second; timing from the moment of sending would have charged four, one for each job.

## Which job takes an operation

Three designs were considered; only the last was built.

- *Any job, any namespace.* For `publish.json` that is 12 connections for each of 1,000 jobs, which passes a limit of 20,000 open files
  before load 2, and 144,000 first visits to a namespace in the largest group alone, each costing an extra round.
- *Fixed pools of jobs for each namespace.* The tail of 200 namespaces gets one job each, and one job is a queue of its own.
  The generator would be measuring itself.
- *Nearest idle job.* Jobs stand on a line that the namespaces share by weight. Nothing waits while a job is idle, and while most are
  idle each sees only a few namespaces.

With `publish.json` the generator had at most 2,883 files open at load 0.5, where the run held. At load 1, where it did not, every job
was drawn into every namespace, and it had 10,267. So locality is no bound, and each job is also given a share of the limit on open files:
at load 3 (3,006 jobs, and 36,000 connections if unchecked) the peak was 16,376.

## Checking without storing

The bytes of a file are SplitMix64 in counter mode: 3.6 to 5.2 GB/s on one core, and available at any offset. The seed could have been
recovered from the bytes themselves, since that function can be inverted, but not from a file of under eight bytes, and the seed alone does
not tell two writes of duplicate content apart. So each file carries a 23-character label in its metadata. The store pays for those bytes.

A general linearizability checker, which searches for an order, was set aside on paper: the store's answers name their versions, so the order is
given, and each answer can be judged as it arrives by a binary search in one path's history. The hard part is doubt. A write that timed
out stays possible for ever; but once a read shows its label, its version is known, and the rest of its commit is demanded from then on.
Nothing is kept for a preloaded file, since its seed and size follow from its number.

Twelve kinds of lie, told by a wrapper around a real etcd, are each caught by the tests; and with three writes in ten lost, unanswered or
delayed, no alarm is raised. The first wrong answer outside the tests came from gofakes3 1.2.0, on which the S3 target was tried: a copy
had one version's metadata and another's bytes. Its source shows why: it reads the metadata first and copies the bytes afterwards. That
single run is all the trial that the S3 target has had.

## Being fair to etcd

etcd's client spreads requests over all members, so two in three pass through a follower. On `hot.json` (`--data 0.02`, 5 s, three members
of etcd 3.4.23, far into overload), in alternating runs:

| each job's connections | commits a second |
| --- | --- |
| round robin over the members | 2,642, 2,515, 2,072 |
| one, to the leader | 3,376, 2,733, 2,518 |

The leader won each pair, so that is what the target does. gRPC's `pick_first` keeps the failover: with the leader killed in mid-run the jobs
moved on, the report showed one election, and nothing was wrong. Sharing a few connections between all jobs might suit etcd better still. It was
not tried, since Varve's jobs may not do that either.

## What it costs

`publish.json` at load 0.6 took 9.9 s of the generator's CPU in 6 s, about 220 µs an operation, against 97 s for the twelve servers.
In a profile, the generator's own code (drawing, judging, recording) was about a seventh of that, and the rest the client, `net/http` and the runtime.

## Guessed wrong

- The first search trusted its short trials, and ran the full duration only to step down from them. But a single pause fails a short trial
  and passes in a long one, so that would report too low a load. Full runs now decide in both directions.
- The list of failures kept the first ten different messages. In a run with paused nodes they were all the same time-out with different
  addresses, and the reason why 32 files could not be read back was lost. It now keeps one for each group and code.
