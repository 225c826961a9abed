"""The voters of each epoch, commit certificates and epoch links."""

import functools
import threading
from collections.abc import Iterable
from dataclasses import dataclass, replace

from .codec import compute_digest, encode
from .errors import InvalidDataError, require
from .forks import register_fork_reset
from .formats import Certificate, EpochLink, Genesis, Statement, StatementKind, Voter
from .primitives import U16, U64, Hash
from .signatures import is_curve_point, verify_votes
from .validation import check_voters

_hash_voter = functools.lru_cache(maxsize=8192)(Voter.compute_hash)


@dataclass(frozen=True)
class Membership:
    chain_id: bytes
    epoch: int
    fault_bound: int
    voters: tuple[Voter, ...]

    @property
    def quorum(self) -> int:
        """n - f, where f never changes with the voters."""
        return len(self.voters) - self.fault_bound

    @property
    def witness_count(self) -> int:
        """n - 2f, the least number of voters that include an honest one whenever the ledger is safe."""
        return self.quorum - self.fault_bound

    def compute_hash(self) -> bytes:
        voter_hashes = encode(tuple[Hash, ...], [_hash_voter(voter) for voter in self.voters])
        parts = self.chain_id, encode(U64, self.epoch), encode(U16, self.fault_bound), voter_hashes
        return compute_digest("meridel/membership/1", *parts)

    def verify_commit(self, certificate: Certificate, code: str = "invalid_certificate") -> None:
        header, signers = certificate.header, certificate.votes.signers
        require(
            certificate.kind == StatementKind.COMMIT,
            code,
            f"the certificate is a {certificate.kind}, not a commit",
        )
        require(
            header.epoch == self.epoch, code, f"the certificate is of epoch {header.epoch}, not {self.epoch}"
        )
        has_quorum = len(set(signers)) >= self.quorum and all(
            0 <= index < len(self.voters) for index in signers
        )
        require(has_quorum, code, f"the signers are not {self.quorum} of the {len(self.voters)} voters")
        statement = Statement(
            self.chain_id, header.epoch, header.view, header.height, certificate.kind, header.compute_hash()
        )
        keys = [self.voters[index].key for index in signers]
        is_valid = verify_votes(keys, statement.compute_digest(), certificate.votes.signature)
        require(is_valid, code, "the certificate has an invalid signature")

    def follow_link(self, link: EpochLink) -> "Membership":
        """Verifies the link that closes this epoch, and returns the next membership."""
        code, removed, added = "invalid_epoch_link", link.delta.removed, link.delta.added
        self.verify_commit(link.certificate, code)
        removed_indexes = set(removed)
        is_ascending = list(removed) == sorted(removed_indexes & set(range(len(self.voters))))
        require(is_ascending, code, f"removed does not list ascending voter indexes of epoch {self.epoch}")
        remaining = tuple(voter for index, voter in enumerate(self.voters) if index not in removed_indexes)
        successor = replace(self, epoch=self.epoch + 1, voters=remaining + added)
        check_voters([voter.bank for voter in successor.voters], self.fault_bound, code)
        is_certified = link.certificate.header.ledger.next_membership == successor.compute_hash()
        require(is_certified, code, f"the voters of epoch {successor.epoch} are not the certified ones")
        scheme = self.voters[0].key.tag
        has_valid_keys = all(voter.key.tag == scheme and is_curve_point(voter.key) for voter in added)
        require(has_valid_keys, code, f"an added key is not a {scheme} key")
        return successor


class EpochChain:
    """The verified memberships from genesis on. It is safe to share between threads."""

    def __init__(self, genesis: Genesis) -> None:
        voters = tuple(Voter(member.bank, member.voting_key.key) for member in genesis.members)
        check_voters([voter.bank for voter in voters], genesis.fault_bound, "invalid_genesis")
        self._memberships = [Membership(genesis.compute_chain_id(), 0, genesis.fault_bound, voters)]
        self._links: list[EpochLink] = []
        self._lock = threading.Lock()
        register_fork_reset(self)

    def _reset_thread_state(self) -> None:
        self._lock = threading.Lock()
        # The fork may have come between the two appends of `add_links`.
        del self._links[len(self._memberships) - 1 :]

    def get_newest(self) -> Membership:
        return self._memberships[-1]

    def get_membership(self, epoch: int) -> Membership:
        if not 0 <= epoch < len(self._memberships):
            raise InvalidDataError("unknown_epoch", f"the epoch links up to epoch {epoch} are missing")
        return self._memberships[epoch]

    def get_links(self, epoch: int) -> tuple[EpochLink, ...]:
        """Returns the links from epoch 0 to `epoch`."""
        return tuple(self._links[: self.get_membership(epoch).epoch])

    def add_links(self, links: Iterable[EpochLink]) -> None:
        """Verifies and appends links, in order. It ignores those of epochs that are already closed."""
        for link in links:
            with self._lock:
                if link.certificate.header.epoch >= len(self._links):
                    successor = self.get_newest().follow_link(link)
                    self._links.append(link)
                    self._memberships.append(successor)
