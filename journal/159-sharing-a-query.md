# 159. Reads that wait together share a query

## The problem

A paper sends its readers to one snapshot, and so to one Raft group. On `workloads/cited.json` that group saturated at 25,900 reads a second, with a query for each.

## The rule

A gateway keeps one open query for each namespace and ref. A read that finds none out asks at once, so a lone reader waits for nothing. One that comes while a query is out joins the next,
which leaves when that one ends, or after 4 ms. **No read joins a query that has left**, so its answer is from a round that began after it came. `GetNamespace` is shared in the same way.

| trap | what is done |
| --- | --- |
| One caller leaves, or its access key is revoked | A shared query runs under no caller's context. Each caller's rights are checked again for itself. |
| One path is absent or malformed | Each file has its own error. An overlong path is refused before it joins. |
| Replicas differ about one file, so the whole answer is refused | That namespace's reads go apart for 30 s. The neighbours fail once, and their retries succeed. |
| The leader is gone, and the query ahead takes 4 s | The next waits only its 4 ms. |

## Numbers

`cited.json` with 20,000 files, 40,000 reads a second offered, twelve nodes on 16 cores, one run of 10 s each. The builds differ by this change alone.

| | reads a second | µs a read | p50; p99 |
| --- | --- | --- | --- |
| a query for each read | 25,900 | 347 | 1,645; 3,506 ms |
| shared | 38,900 | 261 | 20; 251 ms |

Reads that are spread over many namespaces seldom meet, and gain little. The wait of 4 ms was not varied.
