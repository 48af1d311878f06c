"""Uploads that go on where they stopped. Their blocks go ahead, for a transaction to hold, and the commit only names them.

A repeat finds those blocks as it would any that the namespace has, so nothing is kept on this machine.
"""

import hashlib
import os
import socket
import zlib
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager
from functools import partial

from ._batches import in_batches
from ._connection import CHUNK_BYTES
from ._leases import Lease
from ._publish import Publish
from ._session import Session
from ._sources import Item
from .address import Address
from .changes import Change, Put
from .errors import Full, Invalid, NotFound, Unavailable, Unknown, VarveError
from .transfers import SHARE_BYTES, Transfer, split

#: The least that is worth hashing first, and the extra requests.
RESUMED_BYTES = 32 << 20
#: The least that is worth hashing first, and two questions, in the hope of not sending it.
SKIPPED_BYTES = 4 << 20
_HASHERS = 4

# What is in flight is lost with the process, so it is kept to this fraction of the upload, unless one block is more.
_IN_FLIGHT_FRACTION = 12
_PIECES_IN_FLIGHT = 4
_MOST_FOUND = 500
# The stores read the blocks that they are asked about, and those that they have no time for count as missing.
_MOST_FOUND_BYTES = 256 << 20

_Block = tuple[str, int]


@contextmanager
def sent_ahead(session: Session, to: Address, items: list[Item], protection: str, transfer: Transfer) -> Iterator[list[Item]]:
    """Gives the items with the blocks marked that need not be sent. If the `with` block fails, they stay held for a repeat."""
    little = sum(item.unsent_bytes() for item in items) < RESUMED_BYTES
    if little or any(item.appends for item in items) or _is_limited(session, to):
        yield skipping(session, to, items, protection, transfer)
        return
    name = _name_of(items)
    with ExitStack() as renewals:
        # A branch would hold the blocks for as long as it lasts. Hashing may take longer than a transaction may idle.
        if holder := Lease(session, to) if to.in_transaction else _earlier_holder(session, to, name):
            renewals.enter_context(holder._kept_alive())
        hashed = _hash(session, to, items, transfer)
        missing = _find_missing(session, to, hashed, protection, transfer)
        missing_bytes = sum(size for _, size in missing)
        transfer.count(sum(item.size for item in items) - missing_bytes)
        try:
            if missing:
                if holder is None:
                    holder = Lease._begin(session, Address(to.namespace), {"author": name, "bytes": missing_bytes})
                    renewals.enter_context(holder._kept_alive())
                _send(session, holder, list(missing.values()), protection, transfer)
        except (Full, NotFound):
            # If no transaction will hold the blocks, the publish sends them itself, or says why it cannot.
            hashed = items
            transfer.start_over()
        yield hashed
        if holder and not to.in_transaction:
            holder.abandon()


def skipping(session: Session, to: Address, items: list[Item], protection: str, transfer: Transfer) -> list[Item]:
    """Marks the blocks that the namespace has. The publish sends the others itself."""
    large = [item for item in items if item.size >= CHUNK_BYTES and not item.appends]
    if sum(item.size for item in large) >= SKIPPED_BYTES and not _is_limited(session, to):
        helpers = Transfer(session, 0, None, _HASHERS)
        hashed = _hash(session, to, large, helpers)
        missing = _find_missing(session, to, hashed, protection, helpers)
        for item in hashed:
            item.known = {start: block for start, block in item.known.items() if block not in missing}
        marked = dict(zip(map(id, large), hashed, strict=True))
        items = [marked.get(id(item), item) for item in items]
    transfer.count(sum(item.size - item.unsent_bytes() for item in items))
    return items


def block_bytes_of(session: Session, at: Address) -> int:
    return int(session.query(at.namespace, "GetNamespace", {"name": at.namespace})["settings"]["block_size"])


def write_into(session: Session, to: Address, items: Sequence[Item], protection: str, transfer: Transfer) -> None:
    """A job's first run may have taken the room that its repeat would need. Blocks that the namespace has need none."""
    try:
        transfer.write(to, items, protection)
    except (Full, Unknown) as error:
        in_part = isinstance(error.__cause__, Full) and all(_is_plain_put(item.change) for item in items)
        if not (isinstance(error, Full) or in_part):
            raise
        transfer.start_over()
        if _find_missing(session, to, hashed := _hash(session, to, items, transfer), protection, transfer):
            raise
        transfer.count(sum(item.size for item in items))
        try:
            transfer.write(to, hashed, protection)
        except VarveError:
            if in_part:
                raise error from error.__cause__
            raise


def _is_limited(session: Session, to: Address) -> bool:
    """A folder's key may name no block, so the publish would send them all again."""
    return bool(session.query(to.namespace, "GetNamespace", {"name": to.namespace}).get("limited"))


def _is_plain_put(change: Change) -> bool:
    return isinstance(change, Put) and not change._has_condition


def _name_of(items: Sequence[Item]) -> str:
    """It is the same for a repeat, and tells a reader of `varve txn ls` whose upload it is."""
    place = os.path.commonprefix([item.change.path for item in items])
    return f"python@{socket.gethostname():.40} (upload {zlib.crc32(place.encode(errors='replace')):08x})"


def _earlier_holder(session: Session, to: Address, name: str) -> Lease | None:
    try:
        page = session.ask(to, "ListTransactions", {"author": name})
    except Invalid:  # A gateway of the release before cannot pick them out.
        page = session.ask(to, "ListTransactions", {})
    for listed in page["transactions"]:
        if listed["author"] == name and not int(listed["changes"]):
            return Lease(session, Address(to.namespace, listed["ref"]))
    return None


def _hash(session: Session, to: Address, items: Sequence[Item], transfer: Transfer) -> list[Item]:
    block_bytes = block_bytes_of(session, to)
    hashed = [Item(item.change, item.size, item.read, dict.fromkeys(range(0, item.size, block_bytes), ("", 0))) for item in items]

    def hash_blocks(blocks: list[tuple[Item, int, int]]) -> None:
        with transfer.turns.take(sum(size for *_, size in blocks) // len(blocks)):
            for item, start, size in blocks:
                digest = hashlib.sha256()
                for chunk in item.chunks(start, start + size):
                    digest.update(chunk)
                item.known[start] = digest.hexdigest(), size

    blocks = ((item, start, min(block_bytes, item.size - start)) for item in hashed for start in item.known)
    transfer.run([partial(hash_blocks, batch) for batch in in_batches(blocks, lambda block: block[2])])
    return hashed


def _find_missing(
    session: Session, to: Address, items: Sequence[Item], protection: str, transfer: Transfer
) -> dict[_Block, Item]:
    """Returns a put for each distinct block that the namespace lacks."""
    puts = {block: item.section(start, block[1]) for item in items for start, block in item.known.items()}
    blocks = list(puts)
    most = max(1, min(_MOST_FOUND, _MOST_FOUND_BYTES // max((size for _, size in blocks), default=1)))

    def drop_found(asked: list[_Block]) -> None:
        request = {"protection": protection, "blocks": [{"sha256": sha256, "size": size} for sha256, size in asked]}
        for block, found in zip(asked, session.ask(to, "FindBlocks", request)["found"], strict=True):
            if found:
                del puts[block]

    questions = [partial(drop_found, blocks[first : first + most]) for first in range(0, len(blocks), most)]
    transfer.run(questions, None if most == _MOST_FOUND else 1)
    return puts


def _send(session: Session, holder: Lease, puts: Sequence[Item], protection: str, transfer: Transfer) -> None:
    window = sum(put.size for put in puts) // _IN_FLIGHT_FRACTION
    piece_bytes = max(min(window // _PIECES_IN_FLIGHT, SHARE_BYTES), *(put.size for put in puts))
    pieces = [Publish(session, holder._address, piece, {}, transfer.count, transfer.turns) for piece in split(puts, piece_bytes)]
    try:
        transfer.run([partial(piece.run, protection, hold=True) for piece in pieces], max(1, window // piece_bytes))
    except Unknown:
        raise Unavailable("a piece of the upload got no answer; nothing was applied") from None
