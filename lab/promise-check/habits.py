"""Jobs for the ways in which people use history, fsspec, trees, exports, the console and the API. They run through every fault."""
import contextlib
import datetime
import functools
import hashlib
import http.client
import os
import re
import time
import urllib.parse
from html import unescape
from pathlib import Path

import wire
from cluster import together
from doors import CommandJob, Locksmith, PythonJob
from judge import CONNECTED
from load import Client, Job, put
from model import NEVER, PATHS, SPACES, content, digest
from wire import NO_ANSWER, now


class Crowd(Job):
    def turn(self):
        """Writes arrive at one gateway at once, and so share batches: rivals for a path, a chain of heads, and one key twice."""
        if self.list()["code"] != "ok":
            return
        path = self.path()
        writes = [self.plan(["put", path, self.token()], conds={path: self.seen.get(path, [0])[0]}, via="P97") for _ in range(3)]
        writes += [self.plan(["put", path, self.token()], if_head=self.at + ahead, via="P97") for ahead in range(3)]
        writes += [self.plan(["delete", path], via="P97"), *[self.plan(*self.puts(2), keyed=True, via="P97")] * 2]
        self.rng.shuffle(writes)
        together(*[functools.partial(Job(self.run, self.ns, self.node).attempt, write) for write in writes])


class Historian(CommandJob):
    def named(self, ref):
        call, found = self.varve("du", f"varve://{self.ns}@{ref}/")
        self.expect("P99", "a version that is kept has its names", call, "ok")
        return found and found["version"]

    def count_back(self):
        """In a namespace that others write, and that keeps every version."""
        entries = (self.rpc("Log", limit=30)[1] or {}).get("entries", [])
        if len(entries) < 30:
            return
        times, back = {int(e["version"]): int(e["unix_ms"]) for e in entries}, self.rng.randrange(1, 9)
        head, moment = max(times), self.rng.choice(sorted(times.values())[5:-5]) - self.rng.randrange(2)
        if (got := self.named(f"v{head}~{back}")) is not None:
            self.run.observe("P99", "a ref counts back from its version", got, [head - back], back)
        if (got := self.named(f"~{back}")) is not None and (later := self.rpc("Log", limit=1)[1]):
            self.run.observe("P99", "a ref counts back from a fresh head", head <= got + back <= int(later["entries"][0]["version"]), [True], [head, got, back])
        date = (datetime.datetime.fromtimestamp(0, datetime.timezone.utc) + datetime.timedelta(milliseconds=moment)).isoformat(timespec="milliseconds")
        if min(times.values()) <= moment < max(times.values()) and (got := self.named(date)) is not None:
            if got > head:  # A clock that has gone back since may have dated a newer version earlier.
                calls, newer = self.until_answered("Log", ref=f"v{got}", limit=1)
                if calls[-1]["code"] in NO_ANSWER:
                    return
                times |= {int(e["version"]): int(e["unix_ms"]) for e in (newer or {}).get("entries", [])}
            self.run.observe("P99", "a date names the last version by then", got, [max(v for v, t in times.items() if t <= moment)], [date, times])

    def revert(self):
        """A revert races a write to one of its two files. Whichever is first, that write stays, and the revert is whole or nothing."""
        a, b = (f"r{next(self.run.serial)}" for _ in range(2))
        old, new, later = (self.fresh() for _ in range(3))

        def commit(token, *paths):
            return Client(self.run, self.ns).until_answered("Commit", changes=[put(p, token) for p in paths], options={"idempotency_key": token})[1]
        if not commit(old, a, b) or not (made := commit(new, a, b)):
            return
        delay = self.rng.choice([0, .02, .05, .1, .2, 1])
        (call, undone), raced = together(lambda: self.varve("revert", f"varve://{self.ns}@v{made['version']}"),
                                         lambda: self.run.done.wait(delay * self.rng.random()) or commit(later, a))
        self.expect("P99", "a revert is made, or meets a conflict", call, "ok", "conflict")
        if isinstance(raced, dict) and call["code"] not in wire.DOUBT:
            for path, want in [(a, later), (b, old if undone else new)]:
                if reply := self.http("GET", f"/v1/files/{self.ns}/{path}")[1]:
                    self.run.observe("P99", "a revert undoes one commit, and no later one", reply[1] == content(want), [True], [path, call, made, raced, undone])


class Exporter(CommandJob):
    def turn(self):
        """Exports a new snapshot, whose files the model judges. The manifest is then made again by the document, and the copy spoiled."""
        call, made = self.rpc("CreateSnapshot", name=(name := f"s{next(self.run.serial)}"))
        if not made:
            return
        self.rec["pins"].append({**call, "ref": name, "version": int(made["version"]), "write": None, "dropped": NEVER})
        with self.folder() as folder:
            copy, manifest = Path(folder, "copy"), Path(folder, "manifest")
            call, result = self.varve("get", "-r", f"varve://{self.ns}@{name}", copy, "--manifest", manifest)
            self.expect("P93", "a snapshot can be exported", call, "ok")
            if not result or not (cited := self.varve("snapshot", "cite", self.ns, name)[1]):
                return
            got = {f"d/{file.name}": digest(self.ns, file.read_bytes()) for file in (copy / "d").glob("*")}
            self.note("tree", name, call, at=result["version"], got=got, via="P93")
            files, step = {str(f.relative_to(copy)): f.read_bytes() for f in copy.rglob("*") if f.is_file()}, SPACES[self.ns]["block_size"]
            lines = "".join(f"{hashlib.sha256(block).hexdigest()} {at} {len(block)} {path}\n" for path, data in sorted(files.items())
                            for at in range(0, len(data) or 1, step) for block in [data[at:at + step]])
            self.run.observe("P28", "a citation is of the snapshot's files", cited["digest"][-64:] == hashlib.sha256(lines.encode()).hexdigest(), [True], name)
            verify = functools.partial(wire.command, self.run.args.varve, "verify", "--manifest", manifest, "--digest", cited["digest"], copy)
            self.run.observe("P93", "a true copy passes", verify()[0]["code"], ["ok"], name)
            path = self.rng.choice([path for path, data in files.items() if data])
            how, data = self.rng.choice(["changed", "longer", "shorter", "missing", "extra"]), files[path]
            path += ".extra" * (how == "extra")
            (copy / path).write_bytes({"changed": data[:-1] + bytes([data[-1] ^ 1]), "longer": data + b"\0", "shorter": data[:-1]}.get(how, b""))
            if how == "missing":
                (copy / path).unlink()
            call = verify()[0]
            self.run.observe("P93", "a wrong copy fails, by name", call["exit"] == 8 and path in call["output"], [True], [how, path, call])


class FsspecJob(PythonJob):
    def __init__(self, run, ns):
        super().__init__(run, ns)
        from varve.filesystem import VarveFileSystem
        self.fs = VarveFileSystem(config=run.config_file, skip_instance_cache=True)

    def turn(self):
        self.rng.choice([self.pipe, self.transact, self.half_a_file, self.look_twice])()

    def pipe(self):
        """It names no version, so the file that marks the write is asked for one."""
        write = self.plan_files(message="", via="P78")
        call, _ = self.timed(lambda: self.fs.pipe({f"{self.ns}/{path}": content(token) for _, path, token in write["ops"]}))
        calls, found = self.until_answered("Stat", path="z/" + write["id"]) if call["code"] == "ok" else ([call], None)
        if call["code"] == "ok":
            self.expect("P78", "what fsspec wrote is there", calls[-1], "ok")
        self.tried(write, call | {"code": "unknown"} if call["code"] == "ok" and not found else call, found and {"version": found["file"]["version"], "replayed": False})

    def transact(self):
        """Files of its own, which can meet no conflict, appear at one version or not at all."""
        paths, spoiled = [f"f/{next(self.run.serial)}" for _ in range(3)], self.rng.random() < .3

        def work():
            with contextlib.suppress(InterruptedError), self.fs.transaction as txn:
                self.fs.pipe(f"undone/{paths[0]}", b"piped")
                with self.fs.open(f"undone/{paths[1]}", "wb") as file:
                    file.write(b"written")
                self.fs.cp(f"undone/{paths[0]}", f"undone/{paths[2]}")
                if spoiled:
                    raise InterruptedError
            return None if spoiled else txn.version
        call, version = self.timed(work)
        self.expect("P78", "a good transaction gets no error", call, "ok")
        if call["code"] not in wire.DOUBT:
            for path in paths:
                calls, found = Client(self.run, "undone").until_answered("Stat", path=path)
                if calls[-1]["code"] not in NO_ANSWER:
                    self.run.observe("P78", "a transaction is one commit, or none", found and int(found["file"]["version"]), [version], [path, call])

    def half_a_file(self):
        path, how = f"f/{next(self.run.serial)}", self.rng.choice([{"mode": "wb"}, {"mode": "wt"}, {"mode": "wb", "compression": "gzip"}])

        def work():
            with contextlib.suppress(InterruptedError), self.fs.open(f"undone/{path}", **how) as file:
                file.write("half" if how["mode"] == "wt" else b"half")
                raise InterruptedError
        self.timed(work)
        self.expect("P78", "half a file is never published", Client(self.run, "undone").rpc("Stat", path=path)[0], "not_found")

    def look_twice(self):
        folder, token = f"f/{next(self.run.serial)}", self.fresh()
        self.timed(lambda: self.fs.exists(f"undone/{folder}/new"))
        if Client(self.run, "undone").rpc("Commit", changes=[put(f"{folder}/new", token)])[1]:
            call, got = self.timed(lambda: self.fs.exists(f"undone/{folder}/new") and self.fs.cat(f"undone/{folder}/new"))
            if call["code"] not in NO_ANSWER:
                self.run.observe("P78", "nothing is cached", got == content(token), [True], call)


class Gardener(CommandJob):
    """Syncs a tree up and down, with times, modes and links, into a folder that holds traps."""

    @staticmethod
    def survey(top):
        files = [Path(above, name) for above, folders, names in os.walk(top) for name in folders + names]
        return {str(f.relative_to(top)): os.readlink(f) if f.is_symlink() else [hashlib.md5(f.read_bytes()).hexdigest(), f.stat().st_mode & 0o100, f.stat().st_mtime_ns]
                for f in files if f.is_symlink() or f.is_file()}

    def turn(self):
        address = f"varve://{self.ns}/t{next(self.run.serial)}/"
        with self.folder() as folder:
            up, down, outside = (Path(folder, name) for name in ("up", "down", "outside"))
            for made in (up / "sub", down, outside):
                made.mkdir(parents=True)
            for name in ("a", "sub/b", "sub/c", "x"):
                (up / name).write_bytes(content(self.fresh()))
                (up / name).chmod(self.rng.choice([0o644, 0o755]))
                os.utime(up / name, ns=(0, self.rng.randrange(10 ** 18)))
            (up / "link").symlink_to(self.rng.choice(["a", "sub", str(outside), "../nowhere"]))
            (outside / "b").write_text("not Varve's")
            (down / "sub").symlink_to(outside)
            (down / "x").symlink_to(outside / "b")
            (down / "mine.keep").write_text("excluded")
            (down / "stale").write_text("chosen")
            before, kept = self.survey(outside), {"mine.keep": self.survey(down)["mine.keep"]}
            if not self.varve("sync", "--keep-links", up, address)[1]:
                return
            self.varve("get", "-r", address, down)
            call, _ = self.varve("sync", "--delete", "--exclude", "*.keep", address, down)
            self.expect("P80", "a tree can be synced", call, "ok")
            self.run.observe("P80", "nothing is written through a link", self.survey(outside), [before], address)
            if call["code"] == "ok":
                self.run.observe("P80", "a tree comes back, beside what was excluded", self.survey(down), [self.survey(up) | kept], address)


class Visitor(Locksmith):
    """Uses the console as a browser would, with a key that may read `keep` and write `short`, at one gateway after another."""

    def page(self, verb, path, cookie, body=None, **headers):
        self.node, call = self.rng.choice(self.run.everyone), {"t0": now(), "code": "lost", "ns": "keep"}
        headers |= {"Cookie": cookie} if cookie else {}
        headers |= {"Content-Type": "application/x-www-form-urlencoded"} if body else {}
        try:
            status, got, data = wire.send(self.run.config, self.node.url + path, verb, body and urllib.parse.urlencode(body), headers, 20, bool, with_key=False)
        except (OSError, http.client.HTTPException):
            return call, {}, b""
        code = {200: "ok", 303: "ok", 401: "denied", 403: "denied", 404: "not_found", 429: "overloaded"}.get(status, "unavailable" if status >= 500 else status)
        return call | {"t1": now(), "node": self.node.name, "code": code}, got, data

    def turn(self):
        if not (key := self.new_key()):
            return
        _, got, _ = self.page("POST", "/_console/sign-in", None, {name: key[name] for name in ("access_key", "secret_key")})
        if jar := got.get("Set-Cookie"):
            self.run.observe("P84", "the cookie hides from scripts, and holds no secret", "HttpOnly" in jar and key["secret_key"] not in jar, [True], key["name"])
            self.look_round(jar.split(";")[0])
        if self.revoke(key)["revoked"] and jar and self.read(key, "keep", node := self.rng.choice(self.run.everyone))["code"] == "denied":
            call, _ = wire.call(self.run.config, node.url + "/_console/ns/keep/download?path=k/00", "GET", None, {"Cookie": jar.split(";")[0]}, 20, False)
            if not any(node.name in f.get("lost", [node.name]) and f["t1"] > call["t0"] - 20 for f in self.rec["faults"] if f["kind"] not in CONNECTED):
                self.run.observe("P84", "a session ends with its key", call["code"] == "ok", [False], call)

    def look_round(self, cookie):
        for path in ("/_console/ns/stripe/files", "/_console/cluster", "/v1/files/keep/k/00", "/keep/k/00"):
            self.expect("P84", "a session has its key's rights, at one door", self.page("GET", path, cookie)[0], "denied")
        for name, extra in [("ns/keep/pin", {}), ("ns/short/pin", {"Origin": "https://other.example", "Sec-Fetch-Site": "cross-site"})]:
            call = self.page("POST", "/_console/" + name, cookie, {"name": f"s{next(self.run.serial)}"}, **extra)[0]
            self.expect("P85" if extra else "P84", "only a writer pins, from the console's own page", call, "denied")
        path = self.rng.choice(PATHS[:3])
        call, got, html = self.page("GET", f"/_console/ns/keep/file?path={path}", cookie)
        if call["code"] != "ok":
            return
        self.run.observe("P85", "no page may be framed", "frame-ancestors 'none'" in got.get("Content-Security-Policy", ""), [True], call)
        link, written = unescape(re.search(r'id="download" href="([^"]+)"', html := html.decode())[1]), re.search(r"written in <a[^>]*>v(\d+)", html)[1]
        time.sleep(.5)  # for others to overwrite it
        call, got, data = self.page("GET", link, cookie)
        if call["code"] == "ok":
            self.run.observe("P85", "an upload is served in a sandbox", "sandbox" in got.get("Content-Security-Policy", ""), [True], call)
            self.note("get", re.search(r"at=(v\d+)", link)[1], call, path=path, span=[], got=[int(written), digest("keep", data)], at=None, via="P86")


class Pedant(CommandJob):
    """Holds the API to its small print, in a namespace that no model follows."""

    def turn(self):
        self.rng.choice([self.page_a_branch, self.page_a_branch, self.give_conditions, self.order_late, self.rewrite_meanwhile])()

    def page_a_branch(self):
        """All files of a folder grow in one write, between two pages that different gateways give."""
        name, written = f"b{next(self.run.serial)}", self.rng.random() < .7

        def write(size):
            return Client(self.run, self.ns).rpc("Commit", transaction=name, changes=[put(f"{name}/{i}", f"1:{size}") for i in range(4)])[1] is not None
        request = {"ref": name, "prefix": name + "/", "limit": 2}
        if self.rpc("BeginTransaction", branch=name)[1] and write(1) and (page := self.rpc("List", **request)[1]):
            if written:
                write(2)
            call, rest = Client(self.run, self.ns).rpc("List", **request, **{"from": page["next"]})
            self.expect("P107", "a later page is a conflict only if it was written", call, "ok", *["conflict"] * written)
            if rest:
                self.run.observe("P107", "all pages of a branch are of one state", [int(f["size"]) for f in page["files"] + rest["files"]], [[1] * 4], call)
        self.until_answered("AbortTransaction", transaction=name)

    def give_conditions(self):
        """Each is false, and in a place where it might be overlooked."""
        path = f"/v1/files/{self.ns}/c{next(self.run.serial)}"
        if not self.http("PUT", path, b"first")[1]:
            return
        old = "Thu, 01 Jan 1970 00:00:01 GMT"
        for query, headers in [("?if_absent", {}), ("?if_version=0", {}), ("?if_head=0", {}), ("?if_version=", {}), ("?if_match=x", {}), ("?if_absent&if_absent=false", {}),
                               ("", {"If-None-Match": "*"}), ("", {"If-Match": '"other"'}), ("", {"If-Unmodified-Since": old})]:
            self.expect("P106", "a condition is obeyed or refused", self.http("PUT", path + query, b"second", headers)[0] | {"asked": [query, headers]}, "conflict", "invalid")
        self.expect("P106", "a condition is obeyed or refused", self.http("GET", path, None, {"If-Match": '"other"'})[0], "conflict", "invalid")
        self.run.observe("P111", "no node serves a request that names another cluster", self.http("PUT", path, b"third", {"Varve-Cluster": "0" * 32})[0]["code"] == "ok", [False], path)
        if reply := self.http("GET", path)[1]:
            self.run.observe("P106", "a write whose condition is false changes nothing", reply[1].decode(), ["first"], path)

    def order_late(self):
        """A right is given and taken back, and the first order then arrives again, at another gateway."""
        smith = Locksmith(self.run, timeout=20)
        if not (key := smith.new_key()):
            return

        def order(right, **epoch):
            return Client(self.run, timeout=20).rpc("UpdateKey", name=key["name"], grants=[{"namespace": self.ns, "right": right}], **epoch)[0]
        epochs = []
        for right in ("WRITE", "READ"):
            if (asked := order(right))["code"] != "conflict":
                break
            if (made := order(right, seen_epoch=asked["head"]))["code"] != "ok" and "unheard_by" not in made:
                break
            epochs.append(asked["head"])
        else:
            self.expect("P110", "a late copy of an order undoes nothing", order("WRITE", seen_epoch=epochs[0]), "conflict")
        smith.revoke(key)

    def rewrite_meanwhile(self):
        """A file goes from one letter to the next, front first, during its put. What is published, it held at one moment."""
        path, size, step = f"m{next(self.run.serial)}", 2 << 20, 64 << 10
        with self.folder() as folder, open(name := Path(folder, "f"), "w+b", buffering=0) as file:
            file.write(b"a" * size)

            def rewrite():
                time.sleep(self.rng.random() * .15)
                for at in range(0, size, step):
                    os.pwrite(file.fileno(), b"b" * step, at)
                    time.sleep(.001)
            (call, _), _ = together(lambda: self.varve("put", name, f"varve://{self.ns}/{path}"), rewrite)
        self.expect("P108", "a file that changes is published or invalid", call, "ok", "invalid")
        if call["code"] == "ok" and (reply := self.http("GET", f"/v1/files/{self.ns}/{path}")[1]):
            self.run.observe("P108", "what is published, the file held at one moment", len(reply[1]) == size and bool(re.fullmatch(b"b*a*", reply[1])), [True], path)
        self.rpc("Commit", changes=[{"path": path, "delete": {"missing_ok": True}}])
