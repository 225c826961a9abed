"""The client against real node processes."""

import contextlib
import datetime
import json
import os
import re
import subprocess
import uuid
from dataclasses import replace
from pathlib import Path

import pytest

import meridel
from meridel import Outcome, Transfer, formats

ROOT = Path(__file__).parents[2]
BANKS = [f"B00{number}ZZT0" for number in range(1, 6)]
OPENING_BALANCE = 100_000_000_000
DATE = datetime.datetime.now(datetime.UTC).date()


def find_binary():
    if "MERIDEL_BINARY" in os.environ:
        return Path(os.environ["MERIDEL_BINARY"]).resolve()
    candidates = list(ROOT.glob("target/*/meridel"))
    assert candidates, "run `cargo build -p meridel-cli` or set MERIDEL_BINARY"
    return max(candidates, key=lambda path: path.stat().st_mtime)


def run_command(*arguments):
    completed = subprocess.run(
        [find_binary(), *arguments, "--json"], capture_output=True, text=True, timeout=120
    )
    assert completed.returncode == 0, completed.stderr
    return json.loads(completed.stdout)


@contextlib.contextmanager
def run_devnet(directory, *arguments):
    command = [find_binary(), "devnet", "--directory", directory, "--voters", str(len(BANKS)), *arguments]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            assert any(line.startswith("ready") for line in process.stdout)
            yield
        finally:
            process.terminate()


def get_config_path(directory):
    return directory / "banks" / BANKS[0] / "client.toml"


def open_client(directory, **options):
    return meridel.Client.from_config_file(get_config_path(directory), **options)


def exclude_bank(directory, bank):
    pass_motion(directory, "exclude", bank)


def pass_motion(directory, *action):
    genesis, motion = directory / "genesis.json", directory / f"{uuid.uuid4()}.json"
    run_command("motion", "propose", "--genesis", genesis, "--output", motion, *action)
    approvals = {voter: motion.with_suffix(f".{voter}.approval") for voter in BANKS[:4]}
    for voter, approval in approvals.items():
        key = directory / "banks" / voter / "keys" / "governance.key"
        run_command("motion", "approve", motion, "--genesis", genesis, "--key", key, "--output", approval)
    run_command("motion", "submit", motion, *approvals.values(), "--config", get_config_path(directory))


def check_payments(client):
    transfers = [
        Transfer(BANKS[1], "EUR", 125_000, 'Gebühr "1"', uuid.uuid4()),
        Transfer(BANKS[1], "EUR", 10**18 - 1),
        Transfer("DEUTDEFF500", "EUR", 1),
    ]
    answer = client.submit_batch(client.sign_batch("a&b ü", DATE, transfers))
    assert answer.outcomes == (Outcome.SETTLED, Outcome.INSUFFICIENT_FUNDS, Outcome.UNKNOWN_CREDITOR)
    assert client.submit_batch(client.sign_batch("a&b ü", DATE, transfers)).position == answer.position
    conflict = client.submit_batch(client.sign_batch("a&b ü", DATE, transfers[:1]))
    assert conflict.result == meridel.Conflict()
    with pytest.raises(meridel.InvalidDataError, match="conflict"):
        assert conflict.outcomes
    expired = client.submit_batch(client.sign_batch("late", DATE, transfers, expires_at_ms=1))
    assert expired.result == meridel.Expired()
    assert client.find_receipt("a&b ü").position == answer.position
    assert client.get_receipt(conflict.position).entry == conflict.receipt.entry
    assert client.get_balance("EUR").balance == OPENING_BALANCE - 125_000
    assert client.get_balance("EUR", BANKS[1]).balance == OPENING_BALANCE + 125_000


@pytest.mark.parametrize("scheme", list(formats.SignatureScheme))
def test_pays_across_an_exclusion_and_into_a_halt(tmp_path, scheme):
    directory = tmp_path / "devnet"
    with run_devnet(directory, "--signature-scheme", scheme):
        client = open_client(directory)
        check_payments(client)

        exclude_bank(directory, BANKS[4])
        assert client.get_status() == meridel.Status(
            epoch=1, voter_count=4, fault_bound=1, quorum=3, ledger_size=4, halt=None
        )
        client.refresh_nodes()
        assert [node.bank for node in client.nodes] == BANKS[:4]
        answer = open_client(directory).submit_batch(
            client.sign_batch("b-2", DATE, [Transfer(BANKS[4], "JPY", 5)])
        )
        assert (answer.outcomes, answer.receipt.entry.epoch) == ((Outcome.SETTLED,), 1)
        history = [(position, entry.body.tag) for position, entry in open_client(directory).read_history(2)]
        assert history == [(2, "batch"), (3, "motion"), (4, "batch")]
        rust_receipt = tmp_path / "rust.json"
        run_command(
            "receipt", "--position", "4", "--output", rust_receipt, "--config", get_config_path(directory)
        )

        exclude_bank(directory, BANKS[3])
        assert [refusal.bank for refusal in client.get_status().halt.refusals] == [BANKS[3]]
        # A halted node keeps the batch, which settles if the halt ends.
        with pytest.raises(meridel.UnknownResultError, match=f"halted: excluding {BANKS[3]}") as raised:
            client.submit_batch(client.sign_batch("b-3", DATE, [Transfer(BANKS[1], "EUR", 1)]))
        assert raised.value.code == "halted"

    python_receipt = tmp_path / "python.json"
    python_receipt.write_text(meridel.format_json(client.build_receipt_file(answer.receipt)))
    run_command("verify", python_receipt, "--genesis", directory / "genesis.json")
    file = meridel.parse_json(meridel.ReceiptFile, rust_receipt.read_bytes())
    assert meridel.verify_receipt_file(file, client.genesis).epoch == 1


def test_uses_tls_with_the_access_key(tmp_path):
    directory = tmp_path / "devnet"
    with run_devnet(directory):
        genesis = meridel.read_genesis(directory / "genesis.json")
    nodes = [replace(meridel.Node.from_member(member), force_tls=True) for member in genesis.members]
    with contextlib.ExitStack() as stack:
        # The bank's own node stays down, so the client must also fail over.
        for bank in BANKS[1:]:
            path = directory / "banks" / bank / "node.toml"
            path.write_text(path.read_text().replace("protect_loopback = false", "protect_loopback = true"))
            process = stack.enter_context(subprocess.Popen([find_binary(), "node", "--config", path]))
            stack.callback(process.terminate)
        client = open_client(directory, nodes=nodes)
        check_payments(client)
        batches = [
            client.sign_batch(f"many-{index}", DATE, [Transfer(BANKS[1], "EUR", 1)] * 500)
            for index in range(50)
        ]
        submissions, submit_batch = [], client.submit_batch
        client.submit_batch = lambda signed: submissions.append(signed) or submit_batch(signed)
        assert [answer.batch for answer in client.submit_batches(batches)] == [
            signed.batch for signed in batches
        ]
        assert len(submissions) < 10
        with pytest.raises(meridel.NoAnswerError) as raised:
            meridel.Client(genesis, BANKS[0], nodes=nodes).get_status()
        assert raised.value.code == "unauthorized"


def test_the_readme_example_runs(tmp_path, monkeypatch, capsys):
    example = re.search(r"```python\n(.*?)```", (ROOT / "python" / "README.md").read_text(), re.DOTALL)[1]
    with run_devnet(tmp_path / "devnet"), monkeypatch.context() as patch:
        patch.chdir(tmp_path)
        exec(example, {})
    assert capsys.readouterr().out == f"0 settled {OPENING_BALANCE - 125_000}\n"


def test_the_ledger_settles_a_uetr_once_and_checks_conditions(tmp_path):
    directory = tmp_path / "devnet"
    with run_devnet(directory):
        first, second = open_client(directory), open_client(directory)
        transfers = [Transfer(BANKS[1], "EUR", 1100, uetr=uuid.uuid4())]
        conditions = {
            "predecessor_missing": {"predecessor": "first"},
            "not_yet_valid": {"not_before_ms": 2**63},
        }
        for expected_code, condition in conditions.items():
            with pytest.raises(meridel.UnknownResultError) as refusal:
                second.submit_batch(second.sign_batch("second", DATE, transfers, **condition))
            assert refusal.value.code == expected_code
        assert first.submit_batch(first.sign_batch("first", DATE, transfers)).outcomes == (Outcome.SETTLED,)
        copy = second.sign_batch("second", DATE, transfers, predecessor="first", not_before_ms=1)
        assert second.submit_batch(copy).outcomes == (Outcome.DUPLICATE_UETR,)
        assert first.get_balance("EUR", BANKS[1]).balance == OPENING_BALANCE + 1100


def test_a_retry_of_a_submitted_file_gets_its_receipt(tmp_path):
    directory, path = tmp_path / "devnet", tmp_path / "payments.csv"
    with run_devnet(directory):
        client, config = open_client(directory), get_config_path(directory)
        for batch_id, transaction_id in [("9408", ""), ("0042", ""), ("with-id", "TX-1")]:
            path.write_text(
                f"creditor,currency,amount,transaction_id\n{BANKS[1]},EUR,1.00,{transaction_id}\n"
            )
            run_command("submit", path, "--config", config, "--batch-id", batch_id, "--date", str(DATE))
            retry, other = (
                client.submit_batch(
                    client.sign_batch(batch_id, DATE, [meridel.Transfer(BANKS[1], "EUR", amount)])
                )
                for amount in (100, 101)
            )
            assert (retry.position, retry.outcomes) == (
                client.find_receipt(batch_id).position,
                (Outcome.SETTLED,),
            )
            assert other.result == meridel.Conflict()
        assert client.get_balance("EUR").balance == OPENING_BALANCE - 300
