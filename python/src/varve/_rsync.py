"""fsspec's `rsync` takes whatever a listing lacks for deleted, and a folder's snapshot says nothing of other paths."""

import sys
from traceback import walk_stack

from .address import Address
from .client import Client
from .errors import Invalid


def check_whole_for_rsync(client: Client, at: Address) -> None:
    """It lists through `generic://`, on another thread. So whether it is going to delete cannot be seen from here."""
    if not at.named or all(frame.f_globals.get("__name__") != "fsspec.generic" for frame, _ in walk_stack(sys._getframe())):
        return
    only = client._ask(at, "List", {"ref": at.ref, "prefix": "/"}).get("folder", "")
    if not at.as_folder().path.startswith(only):
        raise Invalid(f"{at.host} is a snapshot of only {only}, and rsync would take all else for deleted; name that folder")
