"""A payment key in SoftHSM."""

import gc
import multiprocessing
import os
import subprocess
import sys
from multiprocessing.connection import Connection
from unittest.mock import Mock

import pkcs11
import pytest
from test_devnet import BANKS, run_command

import meridel
from meridel import softhsm
from meridel.hsm_session import ChildSession, LocalSession
from meridel.signatures import read_payment_key


@pytest.fixture
def hsm(tmp_path, monkeypatch):
    """Yields functions that sign and fail with the payment token, and the application's own token."""
    tokens, config, pin = tmp_path / "tokens", tmp_path / "softhsm2.conf", tmp_path / "pin"
    tokens.mkdir()
    config.write_text(f"directories.tokendir = {tokens}\n")
    pin.touch(0o600)
    pin.write_text("12345678\n")
    monkeypatch.setenv("SOFTHSM2_CONF", str(config))
    monkeypatch.setattr("meridel.hsm._modules", {})
    pin_options = "--pin", "12345678", "--so-pin", "00000000"
    for label in ("other", "pay"):
        earlier_tokens = set(tokens.iterdir())
        subprocess.run(
            ["softhsm2-util", "--init-token", "--free", "--label", label, *pin_options], check=True
        )
    module = tmp_path / "link.so"
    module.symlink_to("/usr/lib/softhsm/libsofthsm2.so")
    options = "--hsm-module", module, "--hsm-key", f"payment:pay:{pin}"
    run_command(
        "keys",
        "generate",
        "--bank",
        BANKS[0],
        "--directory",
        tmp_path / "bank",
        "--host",
        "localhost",
        *options,
    )
    keys = [read_payment_key(tmp_path / "bank" / "keys" / "payment.key") for _ in range(2)]

    def sign_digests():
        return [key.sign(bytes([index]) * 32) for index, key in enumerate(keys * 2)]

    expected = sign_digests()

    def fail_while_token_is_absent():
        (token,) = set(tokens.iterdir()) - earlier_tokens
        hidden = token.rename(tmp_path / "hidden")
        with pytest.raises(meridel.InvalidDataError, match="cannot sign"):
            [keys[0].sign(bytes(32)) for _ in range(3)]
        hidden.rename(token)

    def check_signatures():
        assert sign_digests() == expected

    gc.collect()
    yield check_signatures, fail_while_token_is_absent, pkcs11.lib(str(module)).get_token(token_label="other")
    pkcs11.lib(str(module)).finalize()


def test_keys_sign_again_after_their_token_returns(hsm):
    check_signatures, fail_while_token_is_absent, _ = hsm
    fail_while_token_is_absent()
    check_signatures()


def test_keys_sign_again_while_the_application_session_stays_open(hsm):
    check_signatures, fail_while_token_is_absent, other_token = hsm
    with other_token.open(user_pin="12345678") as session:
        for _ in range(2):
            fail_while_token_is_absent()
            check_signatures()
            assert len(session.generate_random(64)) == 8


@pytest.mark.filterwarnings("ignore:.*multi-threaded:DeprecationWarning")
def test_forked_process_shares_no_child_session(hsm):
    check_signatures, fail_while_token_is_absent, other_token = hsm

    def exit_before_reply():
        Connection.recv = lambda _: os._exit(0)
        check_signatures()

    with other_token.open(user_pin="12345678"):
        fail_while_token_is_absent()
        check_signatures()
        for target in (exit_before_reply, check_signatures):
            process = multiprocessing.get_context("fork").Process(target=target)
            process.start()
            process.join()
            assert process.exitcode == 0
            check_signatures()


def test_refused_pin_is_tried_again_once_its_file_is_rewritten(hsm, tmp_path, monkeypatch):
    monkeypatch.setattr("meridel.hsm._modules", {})
    key, pin_path = read_payment_key(tmp_path / "bank" / "keys" / "payment.key"), tmp_path / "pin"
    library = pkcs11.lib(str(tmp_path / "link.so"))
    library.reinitialize()
    pin_path.write_text("87654321\n")
    os.utime(pin_path, (0, 0))
    with pytest.raises(meridel.InvalidDataError, match="PinIncorrect"):
        key.sign(bytes(32))
    with library.get_token(token_label="pay").open(rw=True, user_pin="12345678") as session:
        session.set_pin("12345678", "87654321")
    with pytest.raises(meridel.InvalidDataError, match="PinIncorrect"):
        key.sign(bytes(32))
    pin_path.write_text("87654321\n")
    assert len(key.sign(bytes(32))) == 64


def test_discarded_keys_leave_no_sessions(hsm, tmp_path, monkeypatch):
    open_session = Mock(wraps=LocalSession)
    monkeypatch.setattr("meridel.hsm.LocalSession", open_session)
    for _ in range(20):
        read_payment_key(tmp_path / "bank" / "keys" / "payment.key").sign(bytes(32))
    assert open_session.call_count == 0


@pytest.mark.parametrize("error", [pkcs11.PinIncorrect, pkcs11.PinInvalid, pkcs11.PinLenRange])
def test_all_keys_of_a_process_try_a_refused_pin_once(hsm, tmp_path, monkeypatch, error):
    open_session = Mock(side_effect=error)
    monkeypatch.setattr("meridel.hsm._modules", {})
    monkeypatch.setattr("meridel.hsm.LocalSession", open_session)
    for _ in range(3):
        with pytest.raises(meridel.InvalidDataError, match="cannot sign"):
            read_payment_key(tmp_path / "bank" / "keys" / "payment.key").sign(bytes(32))
    assert open_session.call_count == 1


def test_interrupt_kills_no_child_during_its_login(monkeypatch):
    process = Mock()
    monkeypatch.setattr(subprocess, "Popen", Mock(return_value=process))
    monkeypatch.setattr(Connection, "send", Mock(side_effect=KeyboardInterrupt))
    with pytest.raises(KeyboardInterrupt):
        ChildSession("module", "pay", "12345678")
    process.kill.assert_not_called()


@pytest.mark.parametrize("fault", ["before", "during", "kill"])
def test_failed_write_at_a_login_destroys_no_token(hsm, tmp_path, fault):
    source = f"""
import os, pkcs11, resource
from meridel import softhsm
from meridel.signatures import read_payment_key
key, create_copy = read_payment_key({str(tmp_path / "bank/keys/payment.key")!r}), softhsm._create_copy
def limit_writes():
    print("limited", flush=True)
    resource.setrlimit(resource.RLIMIT_FSIZE, (0, 0))
def copy_then_fail(directory):
    create_copy(directory)
    limit_writes()
    if {fault == "kill"}:
        softhsm._resolve_copy = lambda *_: os._exit(9)
if {fault == "before"}:
    limit_writes()
else:
    softhsm._create_copy = copy_then_fail
key.sign(bytes(32))
"""

    def count_empty_tokens():
        return sum(path.stat().st_size == 0 for path in tmp_path.glob("tokens/*/token.object"))

    result = subprocess.run([sys.executable, "-c", source], capture_output=True, text=True, check=False)
    assert (result.stdout[:7], count_empty_tokens()) == ("limited", fault == "kill"), result
    assert fault != "before" or "File too large" in result.stderr
    subprocess.run([sys.executable, "-c", source.partition("def ")[0] + "key.sign(bytes(32))"], check=True)
    assert not list(tmp_path.glob("tokens/*/token.meridel-copy"))


@pytest.mark.parametrize("initial_content", [b"old", b""])
def test_a_concurrent_login_of_another_program_keeps_its_write(tmp_path, monkeypatch, initial_content):
    directory = tmp_path / ("0" * 16)
    directory.mkdir()
    (directory / "token.object").write_bytes(initial_content)
    monkeypatch.setattr(softhsm, "_list_token_directories", lambda: [directory])
    with softhsm.protect_token(directory.name):
        other_login = (directory / "token.object").open("wb")
    with other_login:
        other_login.write(b"new")
    assert [(path.name, path.read_bytes()) for path in directory.iterdir()] == [("token.object", b"new")]


@pytest.mark.parametrize("create_link", [os.symlink, os.link])
@pytest.mark.parametrize(
    ("link_name", "other_name", "other_content", "own_content"),
    [
        ("token.meridel-copy", "token.object", "", "secret"),
        ("token.object", "token.meridel-copy", "planted", ""),
    ],
)
def test_no_link_is_followed_in_a_directory_that_others_can_write(
    tmp_path, monkeypatch, create_link, link_name, other_name, other_content, own_content
):
    directory, own_path = tmp_path / "token", tmp_path / "own"
    directory.mkdir()
    directory.chmod(0o770)
    own_path.write_text(own_content)
    (directory / other_name).write_text(other_content)
    create_link(own_path, directory / link_name)
    monkeypatch.setattr(softhsm, "_list_token_directories", lambda: [directory])
    monkeypatch.setattr(softhsm, "_REWRITE_TIMEOUT_SECONDS", 0)
    softhsm.recover_tokens()
    assert (own_path.read_text(), (directory / other_name).read_text()) == (own_content, other_content)
