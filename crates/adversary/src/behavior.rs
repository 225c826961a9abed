//! The faulty behaviors and their text form.

use std::{fmt, str::FromStr};

use meridel_types::BankId;

/// Below the default view timeout, so that only the overdue rule can replace the leader.
const DEFAULT_DELAY_MS: u64 = 120;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Behavior {
    /// Sends one chain of blocks to some peers and another chain to the rest.
    EquivocatingLeader,
    /// Opens its view on a certificate that ranks below the one its timeouts require.
    ForkingLeader,
    /// Sends a conflicting vote with each vote.
    DoubleVoter,
    /// Accuses other voters with forged, replayed or missing evidence.
    FlagForger,
    /// Answers pings, but sends no vote, acknowledgment, complaint or timeout.
    VoteWithholder,
    /// Delays its proposals and certificates.
    SlowLeader { delay_ms: u64 },
    /// Orders no batch of this bank.
    CensorBank(BankId),
    /// Orders no equivocation proof.
    CensorProofs,
    /// Passes on each block without its justification, and each cut with other ranges and credit.
    ProposalTamperer,
    /// Passes on nothing for others: no relayed message, no pulled range and no handoff.
    RelayDropper,
    /// Falsifies reads, receipts, history, epoch links, catch-up, pulls and its claimed progress.
    LyingServer,
    /// Follows the protocol until a flag or a proof names it, and then sends nothing.
    SilentOnceFlagged,
    /// Also sends validly signed messages with extreme field values.
    ExtremeValues,
    /// Several behaviors, of which the first is nearest to the replica.
    Combined(Vec<Behavior>),
}

const NAMED_BEHAVIORS: [(&str, Behavior); 12] = [
    ("equivocating-leader", Behavior::EquivocatingLeader),
    ("forking-leader", Behavior::ForkingLeader),
    ("double-voter", Behavior::DoubleVoter),
    ("flag-forger", Behavior::FlagForger),
    ("vote-withholder", Behavior::VoteWithholder),
    ("slow-leader", Behavior::SlowLeader { delay_ms: DEFAULT_DELAY_MS }),
    ("censor-proofs", Behavior::CensorProofs),
    ("proposal-tamperer", Behavior::ProposalTamperer),
    ("relay-dropper", Behavior::RelayDropper),
    ("lying-server", Behavior::LyingServer),
    ("silent-once-flagged", Behavior::SilentOnceFlagged),
    ("extreme-values", Behavior::ExtremeValues),
];

#[derive(Debug, thiserror::Error)]
#[error(
    "unknown behavior {0:?}; expected {names}, slow-leader:MILLISECONDS, censor-bank:BIC, or several joined by +",
    names = NAMED_BEHAVIORS.map(|(name, _)| name).join(", ")
)]
pub struct ParseBehaviorError(String);

impl FromStr for Behavior {
    type Err = ParseBehaviorError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        if text.contains('+') {
            return text.split('+').map(str::parse).collect::<Result<_, _>>().map(Self::Combined);
        }
        let behavior = match text.split_once(':') {
            Some(("slow-leader", delay)) => delay.parse().ok().map(|delay_ms| Self::SlowLeader { delay_ms }),
            Some(("censor-bank", bank)) => bank.parse().ok().map(Self::CensorBank),
            _ => NAMED_BEHAVIORS.into_iter().find(|(name, _)| *name == text).map(|(_, behavior)| behavior),
        };
        behavior.ok_or_else(|| ParseBehaviorError(text.into()))
    }
}

impl fmt::Display for Behavior {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::SlowLeader { delay_ms } => write!(formatter, "slow-leader:{delay_ms}"),
            Self::CensorBank(bank) => write!(formatter, "censor-bank:{bank}"),
            Self::Combined(behaviors) => {
                formatter.write_str(&behaviors.iter().map(Self::to_string).collect::<Vec<_>>().join("+"))
            }
            _ => {
                let named = NAMED_BEHAVIORS.into_iter().find(|(_, behavior)| behavior == self);
                formatter.write_str(named.ok_or(fmt::Error)?.0)
            }
        }
    }
}
