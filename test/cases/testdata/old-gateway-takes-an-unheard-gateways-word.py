# Shown at 4d92253b by an independent tester (a model) of the fixes to consensus, recovery and keys.
# It rests on a race or a load, so a run may miss.
"""P101, R85, P11: a pending `key rm` names the gateways that have not heard, and "all others refuse the key from its answer
on, whatever then becomes of them".

Trigger: one gateway and a namespace's voters are cut off. The first admin key is revoked, and that gateway is removed, as
`key rm` advises, so that `key rm` succeeds. Another gateway, which had heard, returns on an image of its disk behind the cut.
The revoked key deletes a file through it.

Cause: AskGateways (internal/fleet/membership/word.go) takes any gateway's word, and trustsFirstKey
(internal/doors/access/lapse.go) assumes that "any revocation that has succeeded is known to a gateway that has had word since
its own start". One that is unheard, or was removed, does not know it.

"control" revokes another admin's key."""

import json
import time

from lib import basic, nft, say, until, verdict
from lib_suspects import CONTROL, apart_from_the_root, at, remove, sh, with_roles
from lib_voters import image, restore

c = with_roles(["meta,store"] * 8 + ["gateway"] * 3 + ["store"] * 6, ["--small-cluster", "8", "--down-after", "3s"])
ns, voters = apart_from_the_root(c)
main, far, old = c.names()[8:11]
assert c.http(main, "PUT", f"/v1/files/{ns}/a", b"")[0] == 200
name, auth = ("other", basic(c.js("key", "create", "other", "--admin"))) if CONTROL else (c.js("key", "ls")[0]["name"], c.auth)
c.must("key", "create", "successor", "--admin", "--write-config", c.dir + "/successor.json")
c.cfg = c.dir + "/successor.json"
time.sleep(2)
side = voters + [far]
c.cut(side)
time.sleep(4)
image(c, old)
assert until(lambda: c.run("node", "rm", far, *at(c, main)).returncode == 0, 40) is not None
assert c.show("key", "rm", name, *at(c, main)).returncode == 0 and remove(c, old, auth, ns, "a") == 403
c.kill(old)
c.cut([old])
pairs = ", ".join(f"{c.number(a)} . {c.number(b)}" for n in side for a, b in ((n, old), (old, n)))
dead = [[end.split(":")[1] for end in socket.split()[2:4]] for socket in sh("ss", "-Htn", "state", "fin-wait-1").splitlines()]
# A machine that has died sends nothing more on its old connections.
nft(
    f"insert rule ip c{c.port} cuts meta l4proto tcp ct mark . ct original proto-dst {{ {pairs} }} accept\n"
    + "\n".join(f"insert rule ip c{c.port} cuts tcp sport {own} tcp dport {other} drop" for own, other in dead)
)
restore(c, old)
c.start(old)
say("the revoked key's delete succeeds after", until(lambda: remove(c, old, auth, ns, "a") == 200, 12))
c.heal()
left = [f["path"] for f in json.loads(c.must("ls", f"varve://{ns}", "--json", "--retry-for", "1m", *at(c, main)))]
verdict(
    left == ["a"],
    f"after `key rm` had succeeded, the revoked key "
    f"{'deleted nothing' if left else 'deleted a file through a gateway that had heard'}",
)
