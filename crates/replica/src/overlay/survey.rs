//! Finds this node's site soon after a start, and reports it to the voters, each of which may lead.
//!
//! The ping on a new connection waits behind those on all other new connections, and the next one in turn can be a
//! minute later. Until then groups would span sites, which costs each block four more hops between them.

use std::collections::BTreeMap;

use meridel_types::BankId;

/// The time that a burst of new connections may take: a fixed part, and one for each voter.
const SETTLING_US: u64 = 300_000;
const SETTLING_PER_VOTER_US: u64 = 1_000;
/// So many messages in each ping interval delay each other far less than a hop between sites.
const MAX_MESSAGE_COUNT: usize = 16;

#[derive(Debug, Default, PartialEq, Eq)]
pub(crate) struct SurveyMessages {
    pub pinged: Vec<BankId>,
    /// The recipients of this node's site.
    pub informed: Vec<BankId>,
}

#[derive(Debug, Default)]
pub(crate) struct SiteSurvey {
    /// The peers without a second ping, each with the time of its connection.
    unsampled: BTreeMap<BankId, u64>,
    reported_site: Option<BankId>,
    /// The voters that have not been sent `reported_site`, the next one last.
    uninformed: Vec<BankId>,
}

impl SiteSurvey {
    pub fn record_connection(&mut self, bank: BankId, now_us: u64) {
        self.unsampled.insert(bank, now_us);
    }

    /// Runs once in each ping interval. Each node begins with the banks after `own_bank`, so that no peer gets a burst.
    pub fn take_messages(
        &mut self,
        (own_bank, site): (BankId, Option<BankId>),
        other_voters: &[BankId],
        leader: BankId,
        now_us: u64,
    ) -> SurveyMessages {
        let settling_us = SETTLING_US + SETTLING_PER_VOTER_US * other_voters.len() as u64;
        let in_turn = self.unsampled.range(own_bank..).chain(self.unsampled.range(..own_bank));
        let due = in_turn.filter(|(_, connected_us)| now_us >= **connected_us + settling_us);
        let pinged = Vec::from_iter(due.map(|(bank, _)| *bank).take(MAX_MESSAGE_COUNT));
        pinged.iter().for_each(|bank| _ = self.unsampled.remove(bank));
        if pinged.len() < MAX_MESSAGE_COUNT && site != self.reported_site {
            (self.reported_site, self.uninformed) = (site, other_voters.to_vec());
            self.uninformed.sort_by_key(|bank| std::cmp::Reverse((*bank != leader, *bank < own_bank, *bank)));
        }
        let first_index = self.uninformed.len().saturating_sub(MAX_MESSAGE_COUNT - pinged.len());
        SurveyMessages { pinged, informed: self.uninformed.split_off(first_index) }
    }
}
