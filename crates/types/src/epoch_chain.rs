//! The chain of epoch certificates, which leads from genesis to the voters of any epoch.

use std::sync::Arc;

use crate::{Certificate, Error, ErrorCode, Genesis, Membership, MembershipDelta};

define_formats! {
    /// The end of one epoch: a commit certificate on its closing state, and the change of voters.
    pub struct EpochLink {
        pub certificate: Arc<Certificate>,
        pub delta: MembershipDelta,
    }
}

impl Membership {
    /// Verifies the link that closes this epoch, and returns the next epoch's membership.
    pub fn verify_link(&self, link: &EpochLink) -> Result<Self, Error> {
        let epoch = self.get_epoch();
        self.verify_commit(&link.certificate).map_err(|error| {
            ErrorCode::InvalidEpochLink.with(format!("the link of epoch {epoch} is invalid: {error}"))
        })?;
        let next = self.apply_delta(&link.delta)?;
        ensure!(
            link.certificate.header.ledger.next_membership == Some(next.get_hash()),
            InvalidEpochLink,
            "the link of epoch {epoch} does not certify the voters that its delta yields"
        );
        Ok(next)
    }
}

/// The verified memberships from genesis to the newest known epoch.
#[derive(Clone, Debug)]
pub struct EpochChain {
    memberships: Vec<Arc<Membership>>,
    links: Vec<EpochLink>,
}

impl EpochChain {
    pub fn new(genesis: &Genesis) -> Result<Self, Error> {
        Ok(Self { memberships: vec![Arc::new(genesis.build_membership()?)], links: Vec::new() })
    }

    pub fn get_newest(&self) -> &Arc<Membership> {
        &self.memberships[self.links.len()]
    }

    pub fn get_membership(&self, epoch: u64) -> Result<Arc<Membership>, Error> {
        let membership = usize::try_from(epoch).ok().and_then(|index| self.memberships.get(index));
        membership.cloned().ok_or_else(|| {
            let newest = self.links.len();
            ErrorCode::UnknownEpoch.with(format!("epoch {epoch} is past the newest verified epoch {newest}"))
        })
    }

    /// Returns the links in order. The one at index `e` closes epoch `e`.
    pub fn get_links(&self) -> &[EpochLink] {
        &self.links
    }

    /// Verifies and appends consecutive links, of which the first closes the newest epoch.
    /// The valid links before an invalid one are kept.
    pub fn extend(&mut self, links: &[EpochLink]) -> Result<(), Error> {
        for link in links {
            let next = self.get_newest().verify_link(link)?;
            self.memberships.push(Arc::new(next));
            self.links.push(link.clone());
        }
        Ok(())
    }
}
