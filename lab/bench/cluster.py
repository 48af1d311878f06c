"""A cluster of the benchmark's own, on loopback, which may be made to seem far away."""

import asyncio
import json
import subprocess
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from urllib.parse import urlsplit


@contextmanager
def new_cluster(program: Path, folder: Path, port: int, round_trip_ms: float) -> Iterator[Path]:
    """Gives its config file."""
    config = folder / "cluster.json"
    with subprocess.Popen([program, "dev", "--dir", folder, "--port", str(port)], stdout=subprocess.DEVNULL) as dev:
        try:
            while not config.exists():
                if dev.poll() is not None:
                    raise RuntimeError("the cluster did not start")
                time.sleep(0.1)
            yield _far_away(config, round_trip_ms / 2000) if round_trip_ms else config
        finally:
            dev.terminate()


def _far_away(config: Path, seconds_each_way: float) -> Path:
    """Returns a config whose only gateway is a relay that holds all bytes back."""
    settings = json.loads(config.read_text())
    gateway, loop = urlsplit(settings["endpoints"][0]), asyncio.new_event_loop()

    async def carry(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        held: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue()

        async def take() -> None:
            with suppress(ConnectionError):
                while data := await reader.read(1 << 20):
                    held.put_nowait((loop.time() + seconds_each_way, data))
            held.put_nowait((0, b""))

        async def give() -> None:
            while (item := await held.get())[1] and not writer.is_closing():
                await asyncio.sleep(item[0] - loop.time())
                writer.write(item[1])
            writer.close()

        await asyncio.gather(take(), give())

    async def relay(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        far_reader, far_writer = await asyncio.open_connection(gateway.hostname, gateway.port)
        await asyncio.gather(carry(reader, far_writer), carry(far_reader, writer))

    server = loop.run_until_complete(asyncio.start_server(relay, "127.0.0.1", 0))
    threading.Thread(target=loop.run_forever, daemon=True).start()
    relayed = config.with_name("relayed.json")
    relayed.write_text(json.dumps(settings | {"endpoints": [f"https://127.0.0.1:{server.sockets[0].getsockname()[1]}"]}))
    return relayed
