#!/usr/bin/env python3
"""Runs one bank's node and load on this host, from an empty ledger. Start it on every host at once.

Arguments after -- go to `meridel-lab bench`. The result is BANK.json.xz, which summarize.py reads.
"""

import argparse
import json
import lzma
import shutil
import subprocess
import tempfile
import time
from pathlib import Path
from typing import IO, Any

from barrier import Barrier, start_server
from node_log import read_log
from usage import read_usage


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--programs", type=Path, required=True, help="holds meridel and meridel-lab")
    parser.add_argument("--cluster", type=Path, required=True, help="a tar file of `meridel-lab create`")
    parser.add_argument("--bank", type=int, required=True, help="the index of this host's bank")
    parser.add_argument("--first-host", required=True, help="the host of bank 0, whose clock counts")
    parser.add_argument("--port", type=int, default=7300, help="on which the first host waits for the others")
    parser.add_argument("--data-directory", type=Path, required=True, help="on the disk to measure")
    parser.add_argument("--output-directory", type=Path, required=True)
    parser.add_argument("--duration-s", type=int, default=60)
    parser.add_argument("--setup-s", type=int, default=15, help="from the start of all nodes to time zero")
    parser.add_argument(
        "--outage-s", type=int, nargs=2, metavar=("START", "END"), help="kills and restarts this host's node"
    )
    parser.add_argument("lab_arguments", nargs="*")
    return parser.parse_args()


def start_node(options: argparse.Namespace, config: Path, log: IO[bytes]) -> subprocess.Popen[bytes]:
    return subprocess.Popen([options.programs / "meridel", "node", "--config", config], stderr=log)


def run_bank(options: argparse.Namespace, directory: Path) -> dict[str, Any]:
    shutil.unpack_archive(options.cluster, directory)
    configs = sorted(directory.glob("banks/*/node.toml"))
    config, log_path, record_path = configs[options.bank], directory / "node.log", directory / "record.json"
    config.write_text(config.read_text() + '\n[log]\nlevel = "trace"\nformat = "json"\n')
    if options.bank == 0:
        start_server(options.port, len(configs))
    barrier = Barrier(options.first_host, options.port)
    offset_s = barrier.measure_offset_s()
    start_s = barrier.wait_for_hosts() + options.setup_s - offset_s
    command = [options.programs / "meridel-lab", "bench", "--cluster", directory, "--record", record_path]
    command += [f"--banks={options.bank}", f"--start-at-ms={round(1000 * start_s)}"]
    command += [f"--duration-s={options.duration_s}", *options.lab_arguments]
    kill_second, restart_second = options.outage_s or (None, None)
    usage = []
    with log_path.open("ab") as log:
        node = start_node(options, config, log)
        lab = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
        try:
            for second in range(options.duration_s + 1):
                time.sleep(max(0, start_s + second - time.time()))
                usage.append(read_usage(node.pid))
                if second == kill_second:
                    node.kill()
                    node.wait()
                elif second == restart_second:
                    node = start_node(options, config, log)
            _, lab_output = lab.communicate()
            # The other hosts' checks need a quorum.
            barrier.wait_for_hosts()
        finally:
            for process in (lab, node):
                process.kill()
                process.wait()
            barrier.connection.close()
    record = json.loads(record_path.read_text()) if record_path.exists() else None
    return {"record": record, "lab_output": lab_output[-2000:], "usage": usage, **read_log(log_path, start_s)}


def main() -> None:
    options = parse_arguments()
    with tempfile.TemporaryDirectory(dir=options.data_directory) as directory:
        result = run_bank(options, Path(directory))
    options.output_directory.mkdir(parents=True, exist_ok=True)
    (options.output_directory / f"{options.bank}.json.xz").write_bytes(
        lzma.compress(json.dumps(result).encode())
    )
    if result["record"] is None:
        raise SystemExit(f"meridel-lab wrote no record: {result['lab_output']}")


if __name__ == "__main__":
    main()
