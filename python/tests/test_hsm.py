"""A payment key in SoftHSM."""

import subprocess

import pytest
from test_devnet import BANKS, run_command

import meridel
from meridel.signatures import read_payment_key


def test_keys_sign_again_after_their_token_returns(tmp_path, monkeypatch):
    tokens, config, pin = tmp_path / "tokens", tmp_path / "softhsm2.conf", tmp_path / "pin"
    tokens.mkdir()
    config.write_text(f"directories.tokendir = {tokens}\n")
    pin.touch(0o600)
    pin.write_text("12345678\n")
    monkeypatch.setenv("SOFTHSM2_CONF", str(config))
    pin_options = "--pin", "12345678", "--so-pin", "00000000"
    subprocess.run(["softhsm2-util", "--init-token", "--free", "--label", "pay", *pin_options], check=True)
    options = "--hsm-module", "/usr/lib/softhsm/libsofthsm2.so", "--hsm-key", f"payment:pay:{pin}"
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

    token = next(tokens.iterdir())
    hidden = token.rename(tmp_path / "hidden")
    with pytest.raises(meridel.InvalidDataError, match="cannot sign"):
        [keys[0].sign(bytes(32)) for _ in range(3)]
    hidden.rename(token)
    assert [key.sign(bytes(32)) for key in keys * 2] == expected
