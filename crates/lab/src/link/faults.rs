//! What a node's link proxy does to its messages. A drill changes it while the node runs.

use std::{collections::BTreeSet, fs, io, ops::Range, path::Path, sync::Arc};

use meridel_adversary::strategy::{Coalition, Strategy};
use meridel_types::{BankId, Certificate, Hash};
use serde::{Deserialize, Serialize};

/// The file beside node.toml that a node started with `--link-proxy` reads every 10 ms.
pub const LINK_FAULTS_FILE_NAME: &str = "link-faults.json";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ChainDamage {
    /// The first link certifies other voters than its signatures cover.
    Forged,
    /// The first link is left out.
    Skipped,
    /// The first two links trade their certificates.
    Reordered,
}

impl ChainDamage {
    /// `links` must not be empty, and needs two elements to be reordered.
    pub fn apply<T>(self, links: &mut Vec<T>, get_certificate: impl Fn(&mut T) -> &mut Arc<Certificate>) {
        let (first, later) = links.split_at_mut(1);
        let certificate = get_certificate(&mut first[0]);
        match self {
            Self::Forged => Arc::make_mut(certificate).header.ledger.next_membership = Some(Hash::ZERO),
            Self::Skipped => drop(links.remove(0)),
            Self::Reordered => std::mem::swap(certificate, get_certificate(&mut later[0])),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ScheduledStrategy {
    pub strategy: Strategy,
    pub coalition: Coalition,
    /// The times of the wall clock at which the rules apply.
    pub unix_ms: Range<u64>,
}

/// Each percentage is drawn for each incoming message.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LinkFaults {
    /// The one-way delay of messages from banks outside `site`.
    pub delay_us: u64,
    pub site: BTreeSet<BankId>,
    pub drop_percent: f64,
    /// Delivered twice in a row.
    pub duplicate_percent: f64,
    /// Held for up to 10 ms, so that later messages pass.
    pub reorder_percent: f64,
    /// Delivered again up to two seconds later.
    pub replay_percent: f64,
    /// The banks whose messages never arrive.
    pub unreachable: BTreeSet<BankId>,
    /// Drops outgoing proposals only, which forces a leader change and leaves the node's vote.
    pub drops_proposals: bool,
    /// Damages the epoch chain in each incoming catch-up response.
    pub chain_damage: Option<ChainDamage>,
    /// The lying behavior of the node, in the text form of `meridel_adversary::Behavior`.
    pub behavior: Option<String>,
    /// Takes precedence over `behavior`.
    pub strategy: Option<ScheduledStrategy>,
}

impl LinkFaults {
    /// A missing file means no faults.
    pub fn read(path: &Path) -> io::Result<Self> {
        match fs::read(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Self::default()),
            bytes => Ok(serde_json::from_slice(&bytes?)?),
        }
    }

    pub fn write(&self, path: &Path) -> io::Result<()> {
        let temporary_path = path.with_extension("tmp");
        fs::write(&temporary_path, serde_json::to_vec(self)?)?;
        fs::rename(temporary_path, path)
    }
}
