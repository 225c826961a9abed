"""Tells a proof against a liar from one against an honest voter."""

from collections.abc import Sequence

from promise_check.formats.certificates import EpochChain, is_vote_valid
from promise_check.formats.keys import get_key_hex
from promise_check.json_types import JsonObject


def list_lie_keys(
    lies: Sequence[JsonObject], answers: list[JsonObject], chain: EpochChain
) -> dict[tuple[str, int], str]:
    """Returns {(bank, epoch): voting key in hexadecimal} for each epoch of each of `lies`, up to that of the
    first fresh read after its end.
    """
    keys, newest_epoch = {}, chain.get_newest_epoch()
    for lie in lies:
        later_epochs = (
            answer["epoch"] + answer["is_closing"]
            for answer in answers
            if answer["kind"] == "read" and answer["start"] > lie["end"]
        )
        for epoch in range(lie["first_epoch"], min([newest_epoch, *later_epochs]) + 1):
            keys.update(
                {
                    (voter["bank"], epoch): get_key_hex(voter["key"])
                    for voter in chain.epoch_voters[epoch]
                    if voter["bank"] == lie["bank"]
                }
            )
    return keys


def is_proof_of_lie(proof: JsonObject, lie_keys: dict[tuple[str, int], str], valid_keys: set[str]) -> bool:
    """Returns whether `proof` has conflicting statements of an epoch of a lie, both under the key of that
    lie, which must be in `valid_keys`.
    """
    first, second = (
        proof["first"]["statement"],
        proof["second" if "second" in proof else "first"]["statement"],
    )
    key = lie_keys.get((proof["offender"], first.get("epoch")))
    if (
        key is None
        or key not in valid_keys
        or first == second
        or first != {**second, "block_hash": first["block_hash"]}
    ):
        return False
    return all(is_vote_valid(key, proof[name]) for name in ("first", "second"))
