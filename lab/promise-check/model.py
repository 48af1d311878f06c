"""The namespaces of a run, and a plain model of one.

A write is a list of ops. A token, "name:size", stands for a file's bytes. A version of None is the one just before the write.

    put PATH TOKEN      delete PATH     copy PATH SOURCE VERSION
    fill FOLDER COUNT SALT              cp FOLDER SOURCE VERSION      mv FOLDER SOURCE      rm FOLDER      restore FOLDER VERSION
"""
import bisect
import collections
import functools
import hashlib

KIB, MIB, NEVER = 1 << 10, 1 << 20, 1e18
SPACES = {
    "keep": {"block_size": 256 * KIB},
    "short": {"block_size": 256 * KIB, "keep_versions": 25},
    "stripe": {"block_size": 256 * KIB, "keep_versions": 8, "protection": "erasure"},  # with five replicas
    "bulk": {"block_size": 256 * KIB, "keep_versions": 150},  # large folders
    "big": {"block_size": 64 * MIB, "protection": "erasure"},  # large uploads
    "grown": {"block_size": 256 * KIB, "protection": "replicated"},  # created with one copy, when the cluster had one node
}
BUSY, PATHS, FOLDERS = ["keep", "short", "stripe"], [f"d/{i:x}" for i in range(12)], ["a/", "b/", "c/"]
TXN_LIFE = 3600


def content(token):
    return hashlib.shake_128(token.encode()).digest(int(token.split(":")[1]))


def digest(ns, data):
    """What a listing says of a file's blocks."""
    step = SPACES[ns]["block_size"]
    return "".join(hashlib.sha256(data[i:i + step]).hexdigest()[:16] for i in range(0, len(data), step))


@functools.lru_cache(None)
def expected(ns, token, first=0, last=1 << 40):
    return digest(ns, content(token)[first:last + 1])


def filling(folder, count, salt):
    return {f"{folder}{i:04}": f"{salt}-{i % 50}:{i % 5 * 9}" for i in range(count)}


class Model:
    """Every version of one namespace, as the history of each path."""

    def __init__(self, ns):
        self.ns, self.folders = ns, collections.defaultdict(dict)  # folder -> path -> (versions, tokens)

    def file(self, path, at):
        """Returns (the version that wrote it, its token), or None."""
        versions, tokens = self.folders[path[:2]].get(path, ((), ()))
        i = bisect.bisect_right(versions, at) - 1
        return (versions[i], tokens[i]) if i >= 0 and tokens[i] else None

    def tree(self, folder, at):
        return {path: file for path in self.folders[folder] if (file := self.file(path, at))}

    def changed(self, path, after, until):
        versions, _ = self.folders[path[:2]].get(path, ((), ()))
        return bisect.bisect_right(versions, after) < bisect.bisect_right(versions, until)

    def holds(self, write, at):
        conditions = write.get("conds", {}).items()
        return write.get("if_head", at) == at and all((self.file(path, at) or [0])[0] == want for path, want in conditions)

    def effect(self, write, at):
        """What a write that reads version `at` does: path -> token, or None for a deletion."""
        written, deleted = {}, set()
        for op, path, *args in write["ops"]:
            if op == "put":
                written[path] = args[0]
            elif op == "fill":
                written |= filling(path, *args)
            elif op == "delete" and self.file(path, at):
                deleted.add(path)
            elif op == "copy" and (file := self.file(args[0], args[1])):
                written[path] = file[1]
            elif op == "rm":
                deleted |= set(self.tree(path, at))
            elif op in ("cp", "mv"):
                source = self.tree(args[0], at if op == "mv" or args[1] is None else args[1])
                written |= {path + name[2:]: token for name, (_, token) in source.items()}
                deleted |= set(source if op == "mv" else ())
            elif op == "restore":
                old, new = self.tree(path, args[0]), self.contents(path, at)
                written |= {name: token for name, (_, token) in old.items() if new.get(name) != expected(self.ns, token)}
                deleted |= set(new) - set(old)
        return dict.fromkeys(deleted) | written

    def contents(self, folder, at):
        return {path: expected(self.ns, token) for path, (_, token) in self.tree(folder, at).items()}

    def beaten(self, txn, until):
        """Whether a commit after a transaction's base, and up to `until`, changed what it writes or a folder that it removes."""
        removed = [args[0] if op == "mv" else path for op, path, *args in txn["ops"] if op in ("rm", "mv")]
        paths = [*self.effect(txn, txn["base"]), *(path for folder in removed for path in self.folders[folder])]
        return any(self.changed(path, txn["base"], until) for path in paths if not path.startswith("z/"))

    def apply(self, write, version):
        for path, token in self.effect(write, write.get("base", version - 1)).items():
            if write.get("side") == "theirs" and self.changed(path, write["base"], version - 1):
                continue
            versions, tokens = self.folders[path[:2]].setdefault(path, ([], []))
            versions.append(version)
            tokens.append(token)
