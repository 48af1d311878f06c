# Shares and publications are records among the keys

**The problem.** Only the cluster's admin could let a reviewer in, only a whole namespace could be public, and a citation held no address that a
reader could open.

**The choice.** A share is a limited key that names its maker. The root revokes it in the entry in which the maker loses the admin right. To
check the maker at each request would have brought a share back with the right. A publication is a record of the same table, whose one grant counts for
everyone. So both reach every gateway, are deposited, and stay pending when withdrawn, by the code that keys have.

| option | why not |
| --- | --- |
| Keep a publication in its namespace's log | Every anonymous request would need that log's word before it could be refused. The price of the map is a bound of 64 KiB for each namespace. |
| A link that signs the reviewer in to the console | It replaces the visitor's own session, has tabs that lead to refusals, and is of no use to a web viewer. The link is a path under which the files lie. |
| The secret in the link | The link has a hash of it, and so gives no access key away. |
| A name of the maker's choosing for a share | A lab could take the name of another's future key. It has a note instead. |
| The public address from the request's `Host` | A citation would depend on the gateway that was asked. |
| A cap on anonymous requests under way | A few hundred fast readers still fill the link. The cap is a rate, in slices of 256 KiB. |

The digest is worked out by the gateway, and not taken from the client, since the page vouches for it. That work goes on between a client's attempts.
In one run on three nodes that shared three cores of a busy machine, publishing took 0.13 s for 1,001 files and 4.2 s for 300,000. The larger one's
page then took 14 to 22 ms, and `cite` 0.14 s, against 6.7 s with its manifest. One anonymous download ran at 70 MB/s, with the rate at 67.

**Web viewers.** Reads of files and of S3 carry `Access-Control-Allow-Origin: *`. To name the origin instead would be one header away from letting
the cookie through, which `*` never does. A node without a token sends none. A request with a key and without an `Origin`, as all of the main job's are,
pays two looks at its headers. The test reads a window of a TIFF with geotiff.js in Chromium, from another origin.

| it meets | so |
| --- | --- |
| expiry, branches, transactions | Only a snapshot is shared or published. A published one cannot be deleted. |
| a repeated request | A share follows from its nonce and its maker. Publishing and withdrawing name the map's epoch, so a late copy undoes nothing. |
| a copy | What is published is a source for anyone's copy. |
| a name that is used again | A deletion ends both, and a namespace that has had a snapshot never gives up its name. |
| quotas, a full disk | Neither stores a file. |
| limited keys | They are the same grants, and the same table tests them. |
| mirrors | A mirror is published by its own cluster's admin, and gets the same digest. |
| backup and recovery | If a forced recovery has given the name to another version, the page says `damaged`. |
| a mixed cluster | Refused below level 3. |
