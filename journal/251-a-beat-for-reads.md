# 251. A beat for reads, and a reply without a map

**The problem.** A small read costs the servers 167 µs where four in five are fresh. The target is 150.

In a profile of `reads.json`, Go's scheduler had a quarter of the CPU: threads that were woken for one query, and slept again. The rows themselves had 5%, and so did the reply's headers.
What no design spares is the client's own receive and send, which is 12%, or about 25 µs.

## What was changed

- **A beat of their own.** A gateway that commits already sends its queries with its batches ([196](196-one-beat-for-the-cluster.md)). One that only read sent the first query of each namespace at once, to wait in its link's outbox,
  where no later read could join it. Now, with 64 reads under way for eight namespaces or refs, queries leave every 4 ms by the time of day. More reads share each, and a leader has one round for all its gateways.
  Below that nothing waits, since a few readers that ask again at once would lose most of their speed.
- **Headers go straight into the reply's text.** A file's thirteen had each gone into a map, been checked and sorted, and been searched twice for line breaks.

| servers' µs a read, single runs | before | headers | and the beat |
| --- | --- | --- | --- |
| 16 crowded cores, 50,000 a second | 187 | 192 | 175 |
| 32 cores, 80,000 a second, with the other layers' changes | 190 | | 162 |

**The headers showed no gain by themselves**; 3% was expected, which is below the noise. The beat gave 9%. On 32 cores the p99 was 122 ms before and 40 after, but the host took more from the first run.
**The target is missed on that machine.** It was slower than the one on which "before" had cost 167.

A beat of 8 ms cost the same as one of 4: 179 and 170 µs against 181 and 167, at 40,000 a second.

## What is left in the door

On `publish.json` the door's goroutines have 20% of the servers' CPU. Of that, 4 points are its two system calls, and about 11 are the gateway's work: hashing, batching and reading.
No part of the rest has over 1%, so nothing more was changed there.
