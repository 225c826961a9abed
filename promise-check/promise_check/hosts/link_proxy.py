"""Builds and controls link_proxy.c."""

import mmap
import struct
import subprocess
from pathlib import Path


class LinkProxy:
    """Carries every peer connection of up to 64 nodes, and stalls, resets or rate-limits each direction."""

    OPEN, STALLED, RESET = range(3)

    def __init__(self, directory: Path, node_count: int, port: int, base_port: int) -> None:
        self.port = port
        subprocess.run(
            ["cc", "-O2", "-pthread", Path(__file__).with_suffix(".c"), "-o", directory / "proxy"], check=True
        )
        with (directory / "proxy.state").open("w+b") as file:
            file.truncate(4 * 64 + 64 * 64)
            self.state = mmap.mmap(file.fileno(), 0)
        self.process = subprocess.Popen(
            [directory / "proxy", directory / "proxy.state", *map(str, [node_count, port, base_port])]
        )

    def set_mode(self, source_index: int, target_index: int, mode: int) -> None:
        self.state[4 * 64 + 64 * source_index + target_index] = mode

    def set_rate(self, source_index: int, bytes_per_second: int) -> None:
        struct.pack_into("=I", self.state, 4 * source_index, bytes_per_second)

    def restore_links(self) -> None:
        self.state[:] = bytes(len(self.state))
