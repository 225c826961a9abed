//! The only code that signs with a voting key. It keeps the rules even if its caller is wrong,
//! except that it trusts the caller to execute blocks and to report syncs.
//!
//! Rules: docs/consensus.md#voting and #restart. Tests: tests/signer.rs, and crates/model.

use std::sync::Arc;

use meridel_types::{
    Certificate, Hash, Header, Membership, Rank, RuleSet, SignedStatement, StatementKind, TimeoutCertificate,
    TimeoutStatement, Verified, VoteSignature, VoterIndex, VotingKeyHandle,
};

use crate::{BlockRef, LeaderSchedule};

/// The views in which an earlier run of this node may have signed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Fence {
    /// Recovery has not finished in this epoch, so nothing is signed.
    Unknown,
    /// No proposal or vote up to `view`. If the epoch was closing, the earlier run may have signed
    /// in the next one too, which then needs its own fence.
    Set { view: u64, is_needed_again: bool },
    /// The epoch began after this run had recovered.
    Absent,
}

/// The part of the signer's state that must be on disk before a commit vote or a timeout.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct DurableState {
    pub epoch: u64,
    pub highest_rank: Rank,
    pub timed_out_view: Option<u64>,
}

/// Why the first block of a view above 0 may extend its parent.
#[derive(Clone, Debug)]
pub struct VerifiedJustification {
    pub timeouts: Verified<TimeoutCertificate>,
    /// `None` stands for the epoch's genesis.
    pub parent: Option<Verified<Certificate>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SignerRefusal {
    #[error("this node holds no voting key of the epoch")]
    NotAVoter,
    #[error("this node does not lead the view")]
    NotTheLeader,
    #[error("the view is not above the restart fence")]
    Fenced,
    #[error("this node lost data, so its highest certificate may be too low")]
    DataLost,
    #[error("the statement is not of the current epoch and view")]
    WrongView,
    #[error("this node has timed out in the view")]
    TimedOut,
    #[error("this node has signed a statement of this kind at this height or above")]
    AlreadySigned,
    #[error(
        "the block extends neither the previous vote, nor a certificate of its view, nor its justification"
    )]
    Unjustified,
    #[error("the state that the signature vouches for is not on disk")]
    NotDurable,
    #[error("the HSM that holds the voting key is unavailable")]
    KeyUnavailable,
}

fn require(condition: bool, refusal: SignerRefusal) -> Result<(), SignerRefusal> {
    condition.then_some(()).ok_or(refusal)
}

/// What this run has signed in the current view.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Signed {
    proposal_height: u64,
    prepared: Option<BlockRef>,
    commit_height: u64,
}

/// The signer of one epoch. A node without a vote has one too, which only tracks certificates.
#[derive(Clone, Debug)]
pub struct Signer {
    membership: Arc<Membership>,
    leader_schedule: LeaderSchedule,
    key: Option<(VoterIndex, VotingKeyHandle)>,
    genesis: BlockRef,
    view: u64,
    /// The block of the highest certificate, or `genesis`.
    highest: BlockRef,
    timed_out_view: Option<u64>,
    durable: DurableState,
    signed: Signed,
    fence: Fence,
    has_lost_data: bool,
}

impl Signer {
    /// Creates the signer of a starting node, which signs nothing until [`Self::set_fence`].
    /// It uses the one of `keys` that `membership` names. `rules` are those under which the epoch has opened.
    pub fn new(
        membership: Arc<Membership>,
        rules: RuleSet,
        genesis: BlockRef,
        keys: &[impl Clone + Into<VotingKeyHandle>],
    ) -> Self {
        let key = keys.iter().cloned().map(Into::<VotingKeyHandle>::into).find_map(|key| {
            let public_key = key.get_public_key();
            let index = membership.get_voters().position(|voter| voter.key == public_key)?;
            Some((index as VoterIndex, key))
        });
        Self {
            durable: DurableState { epoch: membership.get_epoch(), ..DurableState::default() },
            leader_schedule: LeaderSchedule::from_membership(&membership, rules),
            membership,
            key,
            genesis,
            view: 0,
            highest: genesis,
            timed_out_view: None,
            signed: Signed::default(),
            fence: Fence::Unknown,
            has_lost_data: false,
        }
    }

    /// Returns the next epoch's signer, if `certificate` commits a state that names `next`.
    pub fn enter_next_epoch(
        &self,
        certificate: &Verified<Certificate>,
        next: Arc<Membership>,
        rules: RuleSet,
        genesis: BlockRef,
        keys: &[impl Clone + Into<VotingKeyHandle>],
    ) -> Option<Self> {
        let closes_epoch = certificate.kind == StatementKind::Commit
            && certificate.header.epoch == self.get_epoch()
            && certificate.header.ledger.next_membership == Some(next.get_hash());
        let mut signer = closes_epoch.then(|| Self::new(next, rules, genesis, keys))?;
        match self.fence {
            Fence::Unknown | Fence::Set { is_needed_again: true, .. } => {
                signer.has_lost_data = self.has_lost_data
            }
            Fence::Set { .. } | Fence::Absent => signer.fence = Fence::Absent,
        }
        Some(signer)
    }

    pub fn get_leader_schedule(&self) -> &LeaderSchedule {
        &self.leader_schedule
    }

    /// Returns a value that is equal for two signers only if they behave alike, for model checking.
    pub fn build_fingerprint(&self) -> impl Eq + std::hash::Hash + use<> {
        let Self {
            membership,
            leader_schedule: _,
            key: _,
            genesis,
            view,
            highest,
            timed_out_view,
            durable,
            signed,
            fence,
            has_lost_data,
        } = self;
        let identity = (membership.get_hash(), self.get_index(), *genesis);
        (identity, *view, *highest, *timed_out_view, *durable, *signed, *fence, *has_lost_data)
    }

    pub fn get_epoch(&self) -> u64 {
        self.membership.get_epoch()
    }

    pub fn get_index(&self) -> Option<VoterIndex> {
        self.key.as_ref().map(|(index, _)| *index)
    }

    pub fn get_genesis(&self) -> &BlockRef {
        &self.genesis
    }

    pub fn get_view(&self) -> u64 {
        self.view
    }

    pub fn get_highest(&self) -> &BlockRef {
        &self.highest
    }

    /// Returns the last block that got this node's prepare vote in the current view.
    pub fn get_prepared(&self) -> Option<&BlockRef> {
        self.signed.prepared.as_ref()
    }

    /// Returns the height of this node's last commit vote in the current view, or 0.
    pub fn get_commit_height(&self) -> u64 {
        self.signed.commit_height
    }

    pub fn get_fence(&self) -> Fence {
        self.fence
    }

    pub fn has_lost_data(&self) -> bool {
        self.has_lost_data
    }

    pub fn has_timed_out(&self) -> bool {
        self.timed_out_view >= Some(self.view)
    }

    pub fn is_fenced(&self) -> bool {
        match self.fence {
            Fence::Unknown => true,
            Fence::Set { view, .. } => self.view <= view,
            Fence::Absent => false,
        }
    }

    /// Returns how many other voters must answer before [`Self::set_fence`]. The answers must form a
    /// quorum, and a disk that lost data cannot be one of them.
    pub fn get_required_answer_count(&self) -> usize {
        self.membership.get_quorum() - usize::from(self.key.is_some() && !self.has_lost_data)
    }

    /// Ends recovery. The caller has adopted the view and the highest certificate of every answer.
    pub fn set_fence(&mut self) {
        if self.fence == Fence::Unknown {
            let is_needed_again = self.highest.get_ledger().is_closing();
            self.fence = Fence::Set { view: self.view + 1, is_needed_again };
        }
    }

    /// Sets the data loss mark, which voids a fence that counted the own disk as an answer.
    /// Clearing it this way needs a recovery order, a log record, or a fence of a node without a vote.
    pub fn set_data_loss(&mut self, has_lost_data: bool) {
        if has_lost_data && !self.has_lost_data {
            self.fence = Fence::Unknown;
        }
        self.has_lost_data = has_lost_data;
    }

    fn enter_view(&mut self, view: u64) {
        if view > self.view {
            (self.view, self.signed) = (view, Signed::default());
            self.leader_schedule.cache_view(view);
        }
    }

    /// Adopts a certificate of either kind, for a block that the caller holds or that is committed.
    pub fn adopt_certificate(&mut self, certificate: &Verified<Certificate>) {
        let header = &certificate.header;
        if header.epoch != self.get_epoch() {
            return;
        }
        self.enter_view(header.view);
        if header.get_rank() > self.highest.get_rank() {
            self.highest = BlockRef::from_header(header);
        }
        if let Fence::Set { view, is_needed_again } = self.fence
            && certificate.kind == StatementKind::Commit
            && header.view > view
            && !(is_needed_again && header.ledger.is_closing())
        {
            // A later commit that does not close the epoch shows that no epoch certificate existed.
            self.fence = Fence::Set { view, is_needed_again: false };
            self.has_lost_data = false;
        }
    }

    pub fn adopt_timeouts(&mut self, certificate: &Verified<TimeoutCertificate>) {
        if certificate.epoch == self.get_epoch() {
            self.enter_view(certificate.view + 1);
        }
    }

    /// Stops voting in `view`, which is the current one unless the log is being replayed.
    pub fn begin_timeout(&mut self, view: u64) {
        self.timed_out_view = self.timed_out_view.max(Some(view.min(self.view)));
    }

    /// Returns the state to write to disk, together with the certificate that opened the view.
    pub fn get_state(&self) -> DurableState {
        DurableState {
            epoch: self.get_epoch(),
            highest_rank: self.highest.get_rank(),
            timed_out_view: self.timed_out_view,
        }
    }

    /// Reports that a value of [`Self::get_state`] is on disk.
    pub fn confirm_durable(&mut self, state: DurableState) {
        self.durable = self.durable.max(state.min(self.get_state()));
    }

    fn get_key(&self) -> Result<&VotingKeyHandle, SignerRefusal> {
        self.key.as_ref().map(|(_, key)| key).ok_or(SignerRefusal::NotAVoter)
    }

    /// Returns true while this node is a voter whose HSM does not sign.
    pub fn is_key_unavailable(&self) -> bool {
        self.get_key().is_ok_and(|key| !key.is_available())
    }

    /// Checks what every proposal and vote in the current view requires.
    pub fn check_can_vote(&self) -> Result<(), SignerRefusal> {
        require(self.get_key()?.is_available(), SignerRefusal::KeyUnavailable)?;
        require(!self.is_fenced(), SignerRefusal::Fenced)?;
        require(!self.has_timed_out(), SignerRefusal::TimedOut)
    }

    fn check_header(&self, header: &Header, signed_height: u64) -> Result<(), SignerRefusal> {
        self.check_can_vote()?;
        require(header.epoch == self.get_epoch() && header.view == self.view, SignerRefusal::WrongView)?;
        require(header.height > signed_height, SignerRefusal::AlreadySigned)
    }

    fn sign_digest(&self, digest: &Hash) -> Result<VoteSignature, SignerRefusal> {
        self.get_key()?.try_sign(digest).map_err(|_| SignerRefusal::KeyUnavailable)
    }

    /// The caller has recorded the statement, because an HSM may sign even if the call fails.
    fn sign_header(&self, header: &Header, kind: StatementKind) -> Result<SignedStatement, SignerRefusal> {
        let statement = header.build_statement(self.membership.get_chain_id(), kind);
        Ok(SignedStatement { statement, signature: self.sign_digest(&statement.compute_digest())? })
    }

    /// Consensus rule 1: the leader signs at most one proposal for each height of its view.
    pub fn sign_proposal(&mut self, header: &Header) -> Result<SignedStatement, SignerRefusal> {
        let leader = self.leader_schedule.find_leader(self.view);
        require(self.get_index() == Some(leader), SignerRefusal::NotTheLeader)?;
        self.check_header(header, self.signed.proposal_height)?;
        self.signed.proposal_height = header.height;
        self.sign_header(header, StatementKind::Proposal)
    }

    /// Consensus rule 2: signs a prepare vote for a block that the caller has verified and executed.
    pub fn sign_prepare(
        &mut self,
        header: &Header,
        parent: &BlockRef,
        justification: Option<&VerifiedJustification>,
    ) -> Result<SignedStatement, SignerRefusal> {
        let is_certified_in_view =
            *parent == self.highest && *parent != self.genesis && parent.get_rank().view == self.view;
        let is_justified = match &self.signed.prepared {
            Some(prepared) => prepared == parent,
            None => self.can_start_view(parent, justification),
        };
        require(
            parent.is_valid_child(header) && (is_justified || is_certified_in_view),
            SignerRefusal::Unjustified,
        )?;
        let prepared_height = self.signed.prepared.map_or(0, |prepared| prepared.get_rank().height);
        self.check_header(header, prepared_height)?;
        self.signed.prepared = Some(BlockRef::from_header(header));
        self.sign_header(header, StatementKind::Prepare)
    }

    /// Consensus rule 5: the first block of a view extends the highest rank among its timeouts.
    fn can_start_view(&self, parent: &BlockRef, justification: Option<&VerifiedJustification>) -> bool {
        let Some(VerifiedJustification { timeouts, parent: certificate }) = justification else {
            return self.view == 0 && *parent == self.genesis;
        };
        let is_certified = match certificate {
            Some(certificate) => {
                certificate.header.epoch == self.get_epoch()
                    && BlockRef::from_header(&certificate.header) == *parent
            }
            None => *parent == self.genesis,
        };
        is_certified
            && (timeouts.epoch, timeouts.view + 1) == (self.get_epoch(), self.view)
            && parent.get_rank() >= timeouts.get_highest_rank()
    }

    /// Consensus rule 3: signs a commit vote, once a certificate that ranks at least as high is on disk.
    pub fn sign_commit(
        &mut self,
        certificate: &Verified<Certificate>,
    ) -> Result<SignedStatement, SignerRefusal> {
        let header = &certificate.header;
        require(self.durable.highest_rank >= header.get_rank(), SignerRefusal::NotDurable)?;
        self.check_header(header, self.signed.commit_height)?;
        self.signed.commit_height = header.height;
        self.sign_header(header, StatementKind::Commit)
    }

    /// Consensus rule 5: signs the timeout for the current view, once [`Self::begin_timeout`] is on disk.
    pub fn sign_timeout(&self) -> Result<(TimeoutStatement, VoteSignature), SignerRefusal> {
        require(self.fence != Fence::Unknown, SignerRefusal::Fenced)?;
        require(!self.has_lost_data, SignerRefusal::DataLost)?;
        require(self.durable.timed_out_view == Some(self.view), SignerRefusal::NotDurable)?;
        let statement = TimeoutStatement {
            epoch: self.get_epoch(),
            view: self.view,
            highest_rank: self.durable.highest_rank,
        };
        Ok((statement, self.sign_digest(&statement.compute_digest(self.membership.get_chain_id()))?))
    }
}
