//! The positions of each member's entries, as a hash chain. Rule: docs/formats.md#entry-chains.
//! Test: tests/queue/world.rs.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use meridel_types::{
    BankId, Certificate, Decision, Entry, EntryBody, EntryChain, EntryChainProof, EntryChainSummary, Hash,
    LeafPath, MotionAction,
};

use crate::{Ledger, rules::Rules, shared_tree::SharedTree};

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct EntryChains {
    /// By member index.
    chains: SharedTree<(BankId, EntryChain)>,
    reset_positions: Arc<Vec<u64>>,
}

impl EntryChains {
    #[inline]
    pub fn record_position(&mut self, member_index: usize, position: u64) {
        let chain = &mut self.chains[member_index].1;
        // A resolution can have several transfers of one debtor.
        if chain.last_end <= position {
            chain.push_range(position..position + 1);
        }
    }

    pub fn build_summary(&self, other_rules_hash: Hash, start_position: u64) -> EntryChainSummary {
        EntryChainSummary {
            other_rules_hash,
            start_position,
            reset_positions: self.reset_positions.to_vec(),
            chains_root: self.chains.compute_root(),
        }
    }
}

impl Ledger {
    /// Records a resolution or a motion, which is about to be appended. A batch records itself.
    pub(crate) fn record_in_chains(&mut self, entry: &Entry) {
        let position = self.get_size();
        self.add_missing_chains();
        let Some(chains) = Rules::edit_entry_chains(&mut self.rules) else { return };
        for debtor in entry.list_debtors() {
            let index = self.registry.find_member_index(debtor).expect("no member is removed");
            chains.record_position(index, position);
        }
        if let EntryBody::Motion { motion, decision: Decision::Applied { .. } } = &entry.body
            && matches!(motion.motion.action, MotionAction::ResetTime { .. })
        {
            Arc::make_mut(&mut chains.reset_positions).push(position);
        }
    }

    /// Gives each member a chain, so that one without entries can prove that too.
    pub(crate) fn add_missing_chains(&mut self) {
        if let Some(EntryChains { chains, .. }) = Rules::edit_entry_chains(&mut self.rules) {
            for record in &self.registry.governance.members[chains.get_length()..] {
                chains.push((record.member.bank, EntryChain::default()));
            }
        }
    }

    /// `certificate` must be on this state. Returns `None` if `bank` is no member, or the rules have no chains.
    pub fn prove_entry_chain(&self, bank: BankId, certificate: Arc<Certificate>) -> Option<EntryChainProof> {
        let (summary, index) = (self.rules.build_chain_summary()?, self.registry.find_member_index(bank)?);
        let chains = &self.rules.get_state()?.second_extension.entry_chains.chains;
        let path = LeafPath { index: index as u32, siblings: chains.build_path(index) };
        Some(EntryChainProof {
            certificate,
            state: self.build_summary(),
            summary,
            chain: chains[index].1,
            path,
        })
    }
}
