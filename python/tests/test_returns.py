"""Returns, between this client and the `meridel` program."""

import uuid

import pytest
from test_delivery import get_error_code
from test_devnet import BANKS, DATE, OPENING_BALANCE, ROOT, run_command, run_devnet

import meridel
from meridel import Outcome, Transfer

SAMPLE_UETR = uuid.UUID("5b0e7c1a-93d4-4f26-8a71-c2e94d60b3f8")


def test_a_credit_is_returned_once_whichever_client_sends_it(tmp_path):
    with run_devnet(tmp_path):
        configs = [tmp_path / "banks" / bank / "client.toml" for bank in BANKS[:2]]
        debtor, history = (
            meridel.Client.from_config_file(configs[0]),
            meridel.History.from_config_file(configs[1]),
        )
        uetr, rejected_uetr = uuid.uuid4(), uuid.uuid4()
        credits = [(500, uetr), (125_000, SAMPLE_UETR), (10 * OPENING_BALANCE, rejected_uetr)]
        transfers = [Transfer(BANKS[1], "EUR", amount, None, uetr) for amount, uetr in credits]
        debtor.submit_batch(debtor.sign_batch("credits", DATE, transfers))
        for arguments, expected in [
            ((uetr, BANKS[0], "EUR", 501), "amount_exceeds_original"),
            ((uetr, BANKS[2], "EUR", 1), "original_not_found"),
            ((uetr, BANKS[0], "USD", 1), "original_not_found"),
            ((rejected_uetr, BANKS[0], "EUR", 1), "original_not_found"),
        ]:
            assert get_error_code(history.build_return, *arguments) == expected
        batch = history.client.sign_batch("back", DATE, [history.build_return(uetr, BANKS[0], "EUR", 500)])
        assert history.client.submit_batch(batch).outcomes == (Outcome.SETTLED,)
        assert get_error_code(history.build_return, uetr, BANKS[0], "EUR", 500) == "duplicate_transfer"

        sample, path = (ROOT / "crates/iso20022/samples/pacs004.xml").read_text(), tmp_path / "return.xml"
        path.write_text(
            sample.replace("2027-01-08", str(DATE)).replace(
                "<IntrBkSttlmDt>" + str(DATE) + "</IntrBkSttlmDt>", ""
            )
        )
        assert run_command("submit", "--config", configs[1], path)["outcomes"] == ["settled"]
        assert get_error_code(history.build_return, SAMPLE_UETR, BANKS[0], "EUR", 1) == "repeated_identifier"
        assert run_command("audit", "--config", configs[1])["counts"]["return_count"] == 2


def test_a_return_fetches_no_receipt_however_many_entries_have_its_uetr(tmp_path):
    with run_devnet(tmp_path):
        configs = [tmp_path / "banks" / bank / "client.toml" for bank in BANKS[:3]]
        debtor, other = (meridel.Client.from_config_file(configs[index]) for index in (0, 2))
        history, uetr = meridel.History.from_config_file(configs[1]), uuid.uuid4()

        def pay(client, batch_id, amount, uetr):
            client.submit_batch(
                client.sign_batch(batch_id, DATE, [Transfer(BANKS[1], "EUR", amount, None, uetr)])
            )

        for index in range(6):
            pay(debtor, f"unfunded-{index}", 10 * OPENING_BALANCE, uetr)
            pay(other, f"other-{index}", 900, uetr if index == 2 else None)
        pay(debtor, "credit", 500, uetr)
        run_command("index", "--config", configs[1])
        history.client.get_committed_receipt = lambda position: pytest.fail(f"fetched position {position}")
        assert get_error_code(history.build_return, uetr, BANKS[0], "EUR", 501) == "amount_exceeds_original"
        batch = history.client.sign_batch("back", DATE, [history.build_return(uetr, BANKS[0], "EUR", 500)])
        assert history.client.submit_batch(batch).outcomes == (Outcome.SETTLED,)
        # The return is first after the index, and then in it.
        for _ in range(2):
            assert get_error_code(history.build_return, uetr, BANKS[0], "EUR", 500) == "duplicate_transfer"
            run_command("index", "--config", configs[1])
