"""The processes of one node and of one gateway."""

import contextlib
import os
import shutil
import subprocess
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from typing import TYPE_CHECKING, Any

from promise_check.hosts.loop_disk import LoopDisk
from promise_check.http_client import send_request
from promise_check.json_types import JsonObject

if TYPE_CHECKING:
    from promise_check.hosts.cluster import Cluster

GATEWAY_TOKEN = "0123456789abcdef" * 4


class Node:
    CLOCK_FILE = "clock"

    def __init__(self, cluster: "Cluster", bank: str, directory: Path, port: int) -> None:
        self.cluster, self.bank, self.directory, self.port = cluster, bank, directory, port
        self.data_directory, self.extra_config = directory / "data", cluster.extra_config
        self.process: subprocess.Popen[bytes] | None = None
        self.disk: LoopDisk | None = None
        self.is_exit_expected, self.start_time = False, 0.0
        # behavior is the lie of a node that runs in meridel-lab.
        self.behavior: str | None = None
        # read_times maps an epoch to the end of the first fresh read that the current process has answered in
        # it.
        self.read_times: dict[int, float] = {}

    def get_base_offset(self) -> float:
        return self.cluster.clock_offset_s

    def set_clock_offset(self, offset_s: float) -> None:
        """Sets this process's clock `offset_s` ahead of its base clock."""
        (self.directory / "clock.new").write_text(f"{self.get_base_offset() + offset_s:+.0f}\n")
        (self.directory / "clock.new").replace(self.directory / self.CLOCK_FILE)

    def move_to_loop_disk(self) -> None:
        self.disk = LoopDisk(self.directory / "disk")
        self.data_directory = Path(shutil.move(self.data_directory, self.disk.mount_point))
        self.disk.sync_files()

    def get_disk(self) -> LoopDisk:
        assert self.disk, f"{self.bank} has no loop disk"
        return self.disk

    def start_process(self) -> None:
        (self.directory / "node.toml").write_text(
            f'version = 1\nbank = "{self.bank}"\ngenesis = "genesis.json"\nkey_directory = "keys"\n'
            f'data_directory = "{self.data_directory}"\n[network]\nlisten = "127.0.0.1:{self.port}"\n[api]\n'
            f'stream_listen = "127.0.0.1:{self.port + 1}"\nhttp_listen = "127.0.0.1:{self.port + 2}"\n'
            f'operator_token = "keys/operator.token"\n'
            f"{self.extra_config}{self.cluster.build_peer_config(self.bank)}"
        )
        command: list[str | Path] = (
            [self.cluster.lab_binary, "node", "--link-proxy"]
            if self.behavior
            else [self.cluster.binary, "node"]
        )
        with (self.directory / ("liar.log" if self.behavior else "node.log")).open("ab") as log_file:
            self.start_time, self.read_times = time.monotonic(), {}
            self.process = subprocess.Popen(
                [*command, "--config", self.directory / "node.toml"],
                stdout=log_file,
                stderr=log_file,
                env=self.build_environment(),
                restore_signals=False,
            )

    def build_environment(self) -> dict[str, str] | None:
        if not self.cluster.libfaketime:
            return None
        if not (self.directory / self.CLOCK_FILE).exists():
            self.set_clock_offset(0)
        return {
            **os.environ,
            "LD_PRELOAD": self.cluster.libfaketime,
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
            "FAKETIME_TIMESTAMP_FILE": str(self.directory / self.CLOCK_FILE),
            "FAKETIME_CACHE_DURATION": "1",
            "NO_FAKE_STAT": "1",
        }

    def is_running(self) -> bool:
        return self.process is not None and self.process.poll() is None

    def send_signal(self, number: int) -> None:
        if (process := self.process) and process.poll() is None:
            process.send_signal(number)

    def kill_process(self) -> None:
        if self.process is None:
            return
        status = self.process.poll()
        if (
            status is not None
            and not self.behavior
            and (not self.is_exit_expected or status < 0 or status == 101)
        ):
            self.cluster.unexpected_exits.append(
                f"{self.bank} exited with status {status}: {self.get_log_tail(1)}"
            )
        self.process.kill()
        self.process.wait()
        self.process = None

    def ensure_running(self) -> None:
        if not self.is_running():
            self.kill_process()
            self.start_process()

    def get_log_tail(self, line_count: int) -> str:
        return "\n".join((self.directory / "node.log").read_text(errors="replace").splitlines()[-line_count:])

    def get_status(self) -> JsonObject | None:
        status, body = send_request(self.port + 2, "/v1/node-status", timeout_s=1)
        return body if status == 200 else None

    def is_healthy(self) -> bool:
        status = self.get_status()
        return bool(
            status
            and not status["missing_entry_count"]
            and not status["data_loss_id"]
            and status["phase"] in ("observing", "voting")
        )

    def get_resource_usage(self) -> tuple[int, int]:
        """Returns (resident MiB, file descriptor count)."""
        if not (process := self.process):
            return 0, 0
        try:
            page_count = int(Path(f"/proc/{process.pid}/statm").read_text().split()[1])
            return page_count // 256, len(list(Path(f"/proc/{process.pid}/fd").iterdir()))
        except OSError:
            return 0, 0


class Gateway(Node):
    """The gateway of one bank.

    Its clock is the true one, which stays correct while the voters' clocks are ahead.
    """

    CLOCK_FILE = "gateway-clock"

    def __init__(self, cluster: "Cluster", bank: str, directory: Path, port: int) -> None:
        super().__init__(cluster, bank, directory, port)
        self.state_directory, self.key_path, self.other_port = (
            directory / "client-state",
            directory / "keys/payment.key",
            port + 3,
        )
        # Senders hold their requests while is_restoring is set. restore_times holds the end of each restore.
        self.is_restoring, self.request_count, self.lock = False, 0, threading.Lock()
        self.restore_times: list[float] = []
        # backup_time is the start of the command that made the latest backup.
        self.backup_time = 0.0

    def get_base_offset(self) -> float:
        return self.cluster.true_offset_s

    def move_to_loop_disk(self) -> None:
        self.disk = LoopDisk(self.directory / "gateway-disk")
        self.state_directory = self.disk.mount_point / "client-state"

    def get_config_name(self) -> str:
        """Each site has its own file, because a gateway reads it again while the ledger has another payment
        key.
        """
        return f"client-{self.key_path.stem}.toml"

    def write_client_configs(self) -> None:
        """Writes the configuration of the gateway's journal, and that of another journal for `meridel
        submit`.
        """
        for name, state_directory in (
            (self.get_config_name(), self.state_directory),
            ("other-client.toml", "other-state"),
        ):
            (self.directory / "client.new").write_text(
                f'genesis = "genesis.json"\nbank = "{self.bank}"\npayment_key = "{self.key_path}"\n'
                f'access_key = "keys/access.key"\nstate_directory = "{state_directory}"\n'
            )
            (self.directory / "client.new").replace(self.directory / name)

    @contextlib.contextmanager
    def hold_restore(self) -> Iterator[None]:
        """Waits for the end of a restore, and delays the next one until the caller has its answer."""
        while True:
            with self.lock:
                if not self.is_restoring:
                    self.request_count += 1
                    break
            time.sleep(0.05)
        try:
            yield
        finally:
            with self.lock:
                self.request_count -= 1

    def start_process(self) -> None:
        self.write_client_configs()
        (self.directory / "gateway.token").touch(0o600)
        (self.directory / "gateway.token").write_text(GATEWAY_TOKEN)
        (self.directory / "gateway.toml").write_text(
            f'tokens = ["gateway.token"]\nlisten = "127.0.0.1:{self.port}"\n'
            f'client = "{self.get_config_name()}"\n'
        )
        with (self.directory / "gateway.log").open("ab") as log_file:
            self.process = subprocess.Popen(
                [self.cluster.binary, "gateway", "--config", self.directory / "gateway.toml"],
                stdout=log_file,
                stderr=log_file,
                env=self.build_environment(),
                restore_signals=False,
            )

    def get_log_tail(self, line_count: int) -> str:
        return "\n".join(
            (self.directory / "gateway.log").read_text(errors="replace").splitlines()[-line_count:]
        )

    def send_request(
        self,
        path: str,
        body: Any = None,
        timeout_s: float = 8,
        content_type: str = "application/json",
        **options: Any,
    ) -> tuple[int, Any]:
        return send_request(
            self.port,
            path,
            body,
            timeout_s,
            {"Authorization": f"Bearer {GATEWAY_TOKEN}", "Content-Type": content_type},
            is_node=False,
            **options,
        )
