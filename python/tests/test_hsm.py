"""A payment key in SoftHSM."""

import gc
import subprocess

import pkcs11
import pytest
from test_devnet import BANKS, run_command

import meridel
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
    expected = [key.sign(bytes(32)) for key in keys * 2]

    def fail_while_token_is_absent():
        (token,) = set(tokens.iterdir()) - earlier_tokens
        hidden = token.rename(tmp_path / "hidden")
        with pytest.raises(meridel.InvalidDataError, match="cannot sign"):
            [keys[0].sign(bytes(32)) for _ in range(3)]
        hidden.rename(token)

    def check_signatures():
        assert [key.sign(bytes(32)) for key in keys * 2] == expected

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
