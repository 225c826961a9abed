//! Faulty voters for the simulator and the lab. Each one is an [`Interceptor`] around an unchanged
//! replica. The `meridel` binary does not depend on this crate.

mod behavior;
mod blocks;
mod censoring_leader;
mod combined;
mod context;
mod double_voter;
mod equivocating_leader;
mod extreme_values;
mod flag_forger;
mod forking_leader;
mod lane_reader;
mod lying_server;
mod proposal_tamperer;
mod relay_dropper;
mod silent_once_flagged;
mod slow_leader;
pub mod strategy;
mod vote_withholder;

use std::sync::Arc;

use meridel_replica::Interceptor;
use meridel_types::{BankId, Genesis, SecretKey, VotingSecretKey};

pub use behavior::{Behavior, ParseBehaviorError};
pub use blocks::find_proposal;
use context::Context;

/// Builds the interceptor for the node of `bank`. Equal arguments give equal behavior.
pub fn build_interceptor(
    behavior: Behavior,
    genesis: Arc<Genesis>,
    bank: BankId,
    voting_key: VotingSecretKey,
    transport_key: SecretKey,
    seed: u64,
) -> Box<dyn Interceptor> {
    build_with_context(behavior, Context::new(&genesis, bank, voting_key, transport_key, seed))
}

fn build_with_context(behavior: Behavior, mut context: Context) -> Box<dyn Interceptor> {
    use censoring_leader::{CensoredWork, CensoringLeader};
    match behavior {
        Behavior::EquivocatingLeader => Box::new(equivocating_leader::EquivocatingLeader::new(context)),
        Behavior::ForkingLeader => Box::new(forking_leader::ForkingLeader::new(context)),
        Behavior::DoubleVoter => Box::new(double_voter::DoubleVoter::new(context)),
        Behavior::FlagForger => Box::new(flag_forger::FlagForger::new(context)),
        Behavior::VoteWithholder => Box::new(vote_withholder::VoteWithholder),
        Behavior::SlowLeader { delay_ms } => Box::new(slow_leader::SlowLeader::new(delay_ms)),
        Behavior::CensorBank(bank) => Box::new(CensoringLeader::new(context, CensoredWork::Batches(bank))),
        Behavior::CensorProofs => Box::new(CensoringLeader::new(context, CensoredWork::Proofs)),
        Behavior::ProposalTamperer => Box::new(proposal_tamperer::ProposalTamperer::new(context)),
        Behavior::RelayDropper => Box::new(relay_dropper::RelayDropper::default()),
        Behavior::LyingServer => Box::new(lying_server::LyingServer::new(context)),
        Behavior::SilentOnceFlagged => Box::new(silent_once_flagged::SilentOnceFlagged::new(context.bank)),
        Behavior::ExtremeValues => Box::new(extreme_values::ExtremeValues::new(context)),
        Behavior::Combined(behaviors) => {
            let layers = behaviors.into_iter().map(|behavior| build_with_context(behavior, context.fork()));
            Box::new(combined::Combined::new(layers.collect()))
        }
    }
}
