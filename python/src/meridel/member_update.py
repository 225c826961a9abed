"""Brings a long member list up to a fresh read without downloading it again.

Every change of a member is among the last entries of an epoch. The client applies those to its list, and
accepts the result only if it has the read's certified `members_hash`. Otherwise it downloads the list.
"""

import threading
from collections.abc import Callable, Sequence
from dataclasses import replace

from . import formats
from .formats import Entry, EpochLink, ExcludedStatus, MemberRecord, ObserverStatus, VoterStatus
from .member_list import MemberList
from .proofs import compute_members_hash

#: A shorter list costs less than the round trips that would update it.
MIN_LONG_LIST_COUNT = 128
# Each epoch costs a round trip or more.
_MAX_REPLAYED_EPOCH_COUNT = 64

Members = tuple[MemberRecord, ...]
#: Returns the verified entries from one position up to another.
EntryReader = Callable[[int, int], list[Entry]]


class MemberUpdate:
    """Runs `update` in a thread that outlasts its callers, so that the next one does not start again."""

    def __init__(self, update: Callable[["MemberUpdate"], None]) -> None:
        self.error: Exception | None = None
        self.has_ended = threading.Event()
        #: Also set once the rest takes too long for a caller that only refreshes its nodes.
        self.has_ended_or_is_slow = threading.Event()
        threading.Thread(target=self._run_update, args=(update,), daemon=True).start()

    def _run_update(self, update: Callable[["MemberUpdate"], None]) -> None:
        try:
            update(self)
        except Exception as error:
            self.error = error
        self.has_ended.set()
        self.has_ended_or_is_slow.set()


def _change_record(record: MemberRecord, action: formats.MotionAction) -> MemberRecord:
    member = record.member
    match action:
        case formats.Admit():
            has_node = bool(member.addresses.peer)
            return MemberRecord(
                member if has_node else replace(member, addresses=action.member.addresses), VoterStatus()
            )
        case formats.ChangeAddresses():
            return replace(record, member=replace(member, addresses=action.addresses))
        case formats.ReplaceKey():
            return replace(record, member=replace(member, **{f"{action.role}_key": action.key}))  # type: ignore[arg-type]
        case (
            formats.Readmit(voting_key=key)
            | formats.ReplaceVotingKey(voting_key=key)
            | formats.ReplaceVotingKeyInEpoch(voting_key=key)
            | formats.DeclareKeyStolen(replacement=key)
        ) if key:
            status = record.status if isinstance(record.status, ObserverStatus) else VoterStatus()
            return MemberRecord(replace(member, voting_key=key), status)
    return record


def _apply_entry(records: dict[str, MemberRecord], position: int, entry: Entry) -> None:
    body = entry.body
    if not isinstance(body, formats.MotionEntry | formats.ProofEntry) or not isinstance(
        body.decision, formats.Applied
    ):
        return
    if isinstance(body, formats.MotionEntry):
        action = body.motion.motion.action
        bank = getattr(action, "bank", None)
        if isinstance(action, formats.Register | formats.Admit):
            bank = action.member.bank
            records.setdefault(bank, MemberRecord(action.member, ObserverStatus()))
        if bank in records:
            records[bank] = _change_record(records[bank], action)
    for bank in records.keys() & body.decision.excluded:
        records[bank] = replace(records[bank], status=ExcludedStatus(position))


def advance_members(
    known: MemberList, links: Sequence[EpochLink], expected_hash: bytes, read_entries: EntryReader
) -> Members | None:
    """Returns the members after all `links`, if they follow from `known` for less than a download."""
    members, budget_count = known.members, len(known.members)
    if len(links) == known.epoch or len(members) < MIN_LONG_LIST_COUNT:
        return members if compute_members_hash(members) == expected_hash else None
    if len(links) > known.epoch + _MAX_REPLAYED_EPOCH_COUNT:
        return None
    for link in links[known.epoch :]:
        header, previous, is_complete = link.certificate.header, members, False
        tail: list[Entry] = []
        while not is_complete:
            end = header.ledger.size - len(tail)
            start = max(end - max(len(tail), 1), 0)
            if (budget_count := budget_count - (end - start)) < 0:
                return None
            tail = read_entries(start, end) + tail
            # The changes are in the closing block, and no batch follows one.
            closing_block = header.epoch, tail[-1].time_ms
            earlier_indexes = [
                index
                for index, entry in enumerate(tail)
                if (entry.epoch, entry.time_ms) != closing_block or isinstance(entry.body, formats.BatchEntry)
            ]
            tail = tail[max(earlier_indexes, default=-1) + 1 :]
            is_complete = bool(earlier_indexes) or start == 0
            records = {record.member.bank: record for record in previous}
            for position, entry in enumerate(tail, header.ledger.size - len(tail)):
                _apply_entry(records, position, entry)
            last_members, members = members, tuple(records.values())
            # The entry before the changes may be another bank's large batch.
            if (
                link is links[-1]
                and members != last_members
                and compute_members_hash(members) == expected_hash
            ):
                return members
    return members if compute_members_hash(members) == expected_hash else None
