# Bug. A gateway that is cut off takes a revoked key

**How it showed.** A gateway is cut off from all other nodes. `key rm` says "revoked the key", and that gateway goes on taking it.

**Why it stays.** To that gateway the root is down, and a key that it knows must then work (P60). It hears the same in both cases, so one of the two must give. P61 promises the revocation only to gateways that can reach the root.
Nor can the revocation wait to take effect: it is most needed when something is wrong.

Leases on keys, which `key rm` would wait out, would keep P57 and break P60. An outage of the root that outlasted the lease would stop every namespace and snapshot of the cluster (P36, P37), though all their replicas and stores were sound.
A longer lease makes that rarer, but leaves the stolen key working for as long, which is longer than it takes to stop the gateway that the answer names. To refuse only when no other node answers would not do either: a cut can take two nodes, and one replica alone must serve its snapshots (P37).
To withhold the `ok` until every gateway has heard would stop no call, and would fail every revocation while one node is dead.

**What was done.** The answer now tells the truth. The gateway that revokes sends its map to every other, and `unheard_by` names those that have not taken it within 2 s. `key rm` prints them, so that they can be stopped.
All the others refuse the key from the moment of the answer, where they had 10 s. A change of rights gives no such list.

**Test.** `TestARevocationNamesTheGatewaysThatHaveNotHeardOfIt`, which marks the rest as an expected failure. `revoked_behind_a_cut` of `make promise-check` reports it by name, and excuses only a gateway that the answer named.

**Cost.** A revocation calls every gateway, and takes 2 s while one is down. Its reply has one new field.

Since [108](108-what-a-command-has-seen.md) the revocation is pending, and no success, until every gateway has heard.
