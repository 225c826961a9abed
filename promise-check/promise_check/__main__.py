"""Records clients of a local cluster during seeded faults, and checks the record against the guarantees.

Exit status: 0 if no rule is violated, 1 on a violation, and 2 if the run is inconclusive.
"""

import argparse
import datetime
import os
import resource
import shutil
import signal
import sys
import tempfile
import threading
import traceback
from pathlib import Path

from promise_check.faults.schedules import SCHEDULES
from promise_check.run import run_check
from promise_check.runtime import log_event, record_thread_error


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser("promise_check", description=__doc__)
    parser.add_argument("binary", type=Path, help="the meridel program; liars need meridel-lab beside it")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument(
        "--duration-s", type=float, default=300, help="the time during which faults are injected"
    )
    parser.add_argument(
        "--base-port", type=int, default=26000, help="the first of 9 * max(11, voter count) + 7 ports"
    )
    parser.add_argument("--schedule", choices=SCHEDULES, default="random")
    parser.add_argument(
        "--upgrade-from", type=Path, metavar="BINARY", help="run this release for the first half"
    )
    parser.add_argument(
        "--default-config",
        action="store_true",
        help="keep the node's default checkpoint and snapshot thresholds",
    )
    parser.add_argument(
        "--shape",
        type=int,
        nargs=2,
        metavar=("VOTER_COUNT", "FAULT_BOUND"),
        help="override the seed's cluster size",
    )
    parser.add_argument(
        "--proxy", action=argparse.BooleanOptionalAction, help="override the seed's choice of the link proxy"
    )
    parser.add_argument(
        "--routing", choices=["all", "relays", "collector"], help="override the seed's `vote_routing`"
    )
    parser.add_argument(
        "--scheme", choices=["ed25519", "bls12381"], help="override the seed's signature scheme"
    )
    parser.add_argument(
        "--gateways",
        type=int,
        choices=range(4),
        default=2,
        metavar="COUNT",
        help="the number of banks with a gateway, 0 to 3",
    )
    parser.add_argument(
        "--stream-clients",
        type=int,
        default=0,
        metavar="COUNT",
        help="replace most HTTP clients by pipelining ones",
    )
    parser.add_argument(
        "--skip",
        action="append",
        default=[],
        metavar="FAULT",
        help="omit a fault, `chains`, `numeric_ids` or `gateway_progress`; repeatable",
    )
    parser.add_argument(
        "--focus-gateways",
        action="store_true",
        help="lower the load on the nodes, and raise that on the gateways and their faults",
    )
    parser.add_argument(
        "--power-loss",
        action="store_true",
        help="keep all data on ext4 loop devices, and cut their power; requires root",
    )
    parser.add_argument("--keep", action="store_true", help="keep the directory of a run that passes")
    return parser.parse_args()


def main() -> int:
    arguments = parse_arguments()
    if arguments.power_loss and not os.environ.get("PROMISE_CHECK_IN_NAMESPACE"):
        # In a private mount namespace, the mounts and their loop devices end with the last process.
        os.environ["PROMISE_CHECK_IN_NAMESPACE"] = "1"
        os.execvp(
            "unshare", ["unshare", "--mount", "--propagation", "private", sys.executable, *sys.orig_argv[1:]]
        )
    threading.excepthook = record_thread_error
    # The default interval of 5 ms lets the client threads delay each system call of a fault.
    sys.setswitchinterval(0.0005)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    directory = Path(tempfile.mkdtemp(prefix=f"promise-check-{arguments.seed}-"))
    log_event(
        f"UTC time {datetime.datetime.now(datetime.UTC):%H:%M:%S.%f}, load average {os.getloadavg()[0]:.0f}"
    )
    try:
        status, summary = run_check(arguments, directory)
    except (Exception, KeyboardInterrupt) as error:
        traceback.print_exc()
        status, summary = 2, f"INCONCLUSIVE seed={arguments.seed} {error!r}"
    if status or arguments.keep:
        summary += f" directory={directory}"
    else:
        shutil.rmtree(directory)
    print(summary, flush=True)
    return status


if __name__ == "__main__":
    sys.exit(main())
