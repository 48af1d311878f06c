"""A merge's dry run."""

from contextlib import suppress

from ._reading import Reading
from ._same import Same
from ._session import Message
from .address import Address
from .errors import Conflict, Invalid, NotFound
from .records import Difference, Review

_READINGS = 3


def review(client: Reading, branch: Address, branch_id: int) -> Review:
    if not branch.named or branch.path:
        raise Invalid(f"only a whole branch can be reviewed, and {branch} is none")
    same = client._same(branch)
    for _ in range(_READINGS):
        with suppress(Conflict):
            return _read(client, branch, branch_id, same)
    raise Conflict(f"the branch {branch.ref} keeps changing while it is read; pause its writers")


def _read(client: Reading, branch: Address, branch_id: int, same: Same) -> Review:
    """It looks at the state before and after all else, so that what it returns is of that state."""
    client._base(branch, same)  # This waits for a large write to end, and explains a branch that has ended.
    before = _describe(client, branch, branch_id, same)
    request: Message = {"from_ref": f"v{before['base']}", "to_ref": branch.ref}
    changes, start = [], ""
    while True:
        page = client._ask(branch, "Diff", {**request, "from": start, "limit": 10_000}, same)
        changes += [Difference._decode(difference) for difference in page["differences"]]
        start = page["next"]
        if not start:
            break
    page = client._ask(branch, "Diff", {**request, "limit": 1, "contested": True}, same)
    state = before.get("merge_state")
    if not state or _describe(client, branch, branch_id, same).get("merge_state") != state:
        raise Conflict("the branch has been written")
    conflicts = [contested["path"] for contested in page["contested"]]
    return Review(state, int(before["branch_id"]), int(before["base"]), changes, conflicts, page["more_contested"])


def _describe(client: Reading, branch: Address, branch_id: int, same: Same) -> Message:
    for listed in client._ask(branch, "ListTransactions", {"branches": True}, same)["transactions"]:
        if listed["ref"] != branch.ref or branch_id not in (0, int(listed["branch_id"])):
            continue
        if not listed.get("merge_state") and not client._session.is_at_level_three(branch.namespace):
            raise Invalid("a branch's state needs level 3, which `varve upgrade finish` raises the cluster to")
        return dict(listed)
    raise NotFound(f"there is no such branch {branch.ref!r} in {branch.namespace}")
