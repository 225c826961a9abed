//! What a node's link proxy does to its messages. A drill changes it while the node runs.

use std::{collections::BTreeSet, fs, io, path::Path};

use meridel_types::BankId;
use serde::{Deserialize, Serialize};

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
    /// Drops all outgoing messages.
    pub is_silent: bool,
    /// Drops outgoing proposals only, which forces a leader change and leaves the node's vote.
    pub drops_proposals: bool,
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
