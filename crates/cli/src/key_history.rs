//! The keys that the ledger has ever registered. It accepts none of them again, and a read shows only those in force.

use std::collections::HashSet;

use anyhow::{Result, ensure};
use meridel_client::{Client, VerifiedRead};
use meridel_types::{Decision, Entry, EntryBody, MotionAction};

#[derive(serde::Serialize, serde::Deserialize)]
pub struct UsedKeys(HashSet<Vec<u8>>);

impl UsedKeys {
    /// A new key closes its epoch, and no batch follows a closing entry, so only the end of each epoch is read.
    pub async fn fetch(client: &Client, read: &VerifiedRead) -> Result<Self> {
        let founders = client.get_genesis().members.iter();
        let mut keys = HashSet::from_iter(founders.flat_map(|member| member.get_key_bytes().map(Vec::from)));
        let epoch = read.membership.get_epoch();
        client.fetch_membership(0).await?;
        let links = client.get_verifier().get_links_before(epoch);
        ensure!(links.len() as u64 == epoch, "the client has {} epoch links, expected {epoch}", links.len());
        let mut start = 0;
        for end in links.iter().map(|link| link.certificate.header.ledger.size).chain([read.ledger.size]) {
            for position in (start..end).rev() {
                let entry = client.get_receipt(position).await?.entry;
                if entry.as_batch().is_some() {
                    break;
                }
                keys.extend(list_new_keys(&entry).into_iter().map(Vec::from));
            }
            start = end;
        }
        Ok(Self(keys))
    }

    pub fn require_unused(&self, name: &str, key: &[u8]) -> Result<()> {
        ensure!(
            !self.0.contains(key),
            "{name} was registered before, and the ledger accepts no key twice; generate a new one with `meridel keys rotate`"
        );
        Ok(())
    }
}

/// Returns the keys that `action` registers if it applies.
pub fn list_action_keys(action: &MotionAction) -> Vec<&[u8]> {
    match action {
        MotionAction::Register { member } | MotionAction::Admit { member } => {
            member.get_key_bytes().collect()
        }
        MotionAction::Readmit { voting_key, .. }
        | MotionAction::ReplaceVotingKey { voting_key, .. }
        | MotionAction::ReplaceVotingKeyInEpoch { voting_key, .. } => vec![voting_key.key.as_bytes()],
        MotionAction::DeclareKeyStolen { replacement: Some(voting_key), .. } => {
            vec![voting_key.key.as_bytes()]
        }
        MotionAction::ReplaceKey { key, .. } => vec![&key.key.0],
        _ => Vec::new(),
    }
}

fn list_new_keys(entry: &Entry) -> Vec<&[u8]> {
    match &entry.body {
        EntryBody::Motion { motion, decision: Decision::Applied { .. } } => {
            list_action_keys(&motion.motion.action)
        }
        _ => Vec::new(),
    }
}
