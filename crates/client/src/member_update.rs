//! Brings a long member list up to a fresh read without downloading it again.
//!
//! Every change of a member is among the last entries of an epoch. The client applies those to its list, and accepts
//! the result only if it has the read's certified `members_hash`. Otherwise it downloads the list, once for all callers.

use std::{pin::pin, sync::Arc, time::Duration};

use meridel_types::{
    Decision, Entry, EntryBody, EpochLink, Hash, KeyRole, LedgerCommitment, MemberRecord, MemberStatus,
    MotionAction, Nonce, ReadQuery, compute_members_hash,
};
use tokio::time::timeout_at;

use crate::{Client, ClientError, MemberList, NodeFailure, VerifiedRead};

/// A shorter list costs less than the round trips that would update it.
const MIN_LONG_LIST_COUNT: usize = 128;
/// Each epoch costs a round trip or more.
const MAX_REPLAYED_EPOCH_COUNT: u64 = 64;
/// Enough for the longest list at 16 KiB/s.
const DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(15 * 60);

/// Returns false if `entry` can have changed no member.
fn apply_entry(members: &mut Vec<MemberRecord>, position: u64, entry: &Entry) -> bool {
    let (action, excluded) = match &entry.body {
        EntryBody::Motion { motion, decision: Decision::Applied { excluded } } => {
            (Some(&motion.motion.action), excluded)
        }
        EntryBody::Proof { decision: Decision::Applied { excluded }, .. } => (None, excluded),
        _ => return false,
    };
    let has_changed = action.and_then(|action| apply_action(members, action)).is_some();
    for record in members.iter_mut().filter(|record| excluded.contains(&record.member.bank)) {
        record.status = MemberStatus::Excluded { position };
    }
    has_changed || !excluded.is_empty()
}

/// Repeats the effect of an applied motion. Returns `None` if it has none on the list.
fn apply_action(members: &mut Vec<MemberRecord>, action: &MotionAction) -> Option<()> {
    if let MotionAction::Register { member } | MotionAction::Admit { member } = action
        && members.iter().all(|record| record.member.bank != member.bank)
    {
        members.push(MemberRecord { member: *member.clone(), status: MemberStatus::Observer });
    }
    let mut records = members.iter_mut();
    let mut find_record = |bank| records.find(|record| record.member.bank == bank);
    let (record, voting_key) = match action {
        MotionAction::Register { .. } => return Some(()),
        MotionAction::Admit { member } => {
            let record = find_record(member.bank)?;
            if !record.member.has_node() {
                record.member.addresses = member.addresses.clone();
            }
            record.status = MemberStatus::Voter;
            return Some(());
        }
        MotionAction::ChangeAddresses { bank, addresses } => {
            return find_record(*bank).map(|record| record.member.addresses = addresses.clone());
        }
        MotionAction::ReplaceKey { bank, role, key } => {
            let member = &mut find_record(*bank)?.member;
            *match role {
                KeyRole::Transport => &mut member.transport_key,
                KeyRole::Payment => &mut member.payment_key,
                KeyRole::Governance => &mut member.governance_key,
                KeyRole::Access => &mut member.access_key,
                KeyRole::Voting => return None,
            } = key.clone();
            return Some(());
        }
        MotionAction::Readmit { bank, voting_key }
        | MotionAction::ReplaceVotingKey { bank, voting_key }
        | MotionAction::ReplaceVotingKeyInEpoch { bank, voting_key, .. } => (find_record(*bank)?, voting_key),
        MotionAction::DeclareKeyStolen { bank, replacement, .. } => {
            (find_record(*bank)?, replacement.as_deref()?)
        }
        _ => return None,
    };
    record.member.voting_key = voting_key.clone();
    if record.status != MemberStatus::Observer {
        record.status = MemberStatus::Voter;
    }
    Some(())
}

/// Hashing 12 MiB would delay the other calls of the thread.
async fn check_members_hash(members: Vec<MemberRecord>, expected: Hash) -> Option<Vec<MemberRecord>> {
    let check = move || (compute_members_hash(&members) == expected).then_some(members);
    tokio::task::spawn_blocking(check).await.ok().flatten()
}

impl Client {
    /// Answers a `query` that includes the members.
    pub(crate) async fn read_with_members(&self, query: ReadQuery) -> Result<VerifiedRead, ClientError> {
        if !self.has_failover {
            return self.run_read(query).await;
        }
        // Only a read shows how long the list has become.
        let mut deadline = tokio::time::Instant::now() + self.timeout;
        let read = self.run_read(ReadQuery { include_members: false, ..query }).await?;
        let list = self.inner.verifier.get_member_list();
        if let Some(members) = check_members_hash(list.members.clone(), read.proof.state.members_hash).await {
            return Ok(self.attach_members(read, members).await);
        }
        let member_count = read.proof.state.member_count;
        let mut update = pin!(async {
            let guard = Arc::clone(&self.inner.verifier.member_update).lock_owned().await;
            let client = self.clone();
            // It outlasts a caller that stops waiting, so that the next one does not start again.
            tokio::spawn(async move { (Box::pin(client.update_long_list(read, query)).await, guard).0 }).await
        });
        let mut result = timeout_at(deadline, &mut update).await;
        while result.is_err() && self.awaits_member_download && member_count as usize >= MIN_LONG_LIST_COUNT {
            if !self.inner.nodes.get_nodes().iter().any(|node| node.is_downloading()) {
                self.run_read(ReadQuery::new(Nonce::generate(), None)).await?;
            }
            tracing::warn!("the list of {member_count} members is still being downloaded");
            deadline = tokio::time::Instant::now() + self.timeout;
            result = timeout_at(deadline, &mut update).await;
        }
        result.ok().and_then(Result::ok).unwrap_or_else(|| {
            let nodes = self.inner.nodes.get_nodes();
            let bank = nodes[self.find_entry_index(&nodes)?].get_bank();
            Err(ClientError::Unknown { failures: vec![(bank, NodeFailure::Timeout)] })
        })
    }

    async fn attach_members(&self, read: VerifiedRead, members: Vec<MemberRecord>) -> VerifiedRead {
        self.update_members(read.membership.get_epoch(), members.clone()).await;
        VerifiedRead { members, ..read }
    }

    async fn update_long_list(
        &self,
        mut read: VerifiedRead,
        query: ReadQuery,
    ) -> Result<VerifiedRead, ClientError> {
        let list = self.inner.verifier.get_member_list();
        let renew_query = |include_members| ReadQuery { nonce: Nonce::generate(), include_members, ..query };
        if list.epoch > read.membership.get_epoch() {
            read = self.run_read(renew_query(false)).await?;
        }
        if let Some(members) = self.advance_members(&list, &read).await {
            return Ok(self.attach_members(read, members).await);
        }
        let is_long = read.proof.state.member_count as usize >= MIN_LONG_LIST_COUNT;
        let timeout = if is_long { self.timeout.max(DOWNLOAD_TIMEOUT) } else { self.timeout };
        self.with_timeout(timeout).run_read(renew_query(true)).await
    }

    /// Returns the members of `read`, if they follow from `list` at less than the cost of a download.
    async fn advance_members(&self, list: &MemberList, read: &VerifiedRead) -> Option<Vec<MemberRecord>> {
        let (end_epoch, expected_hash) = (read.membership.get_epoch(), read.proof.state.members_hash);
        if let Some(members) = check_members_hash(list.members.clone(), expected_hash).await {
            return Some(members);
        }
        if list.members.len() < MIN_LONG_LIST_COUNT || end_epoch > list.epoch + MAX_REPLAYED_EPOCH_COUNT {
            return None;
        }
        self.fetch_membership(list.epoch).await.ok()?;
        let (mut members, mut budget_bytes) =
            (list.members.clone(), borsh::object_length(&list.members).ok()?);
        for epoch in list.epoch..end_epoch {
            let ledger = self.inner.verifier.find_closing_state(epoch)?;
            let (previous, mut tail) = (members.clone(), Vec::new());
            let mut is_complete = false;
            while !is_complete {
                is_complete = self.extend_tail(&mut tail, epoch, ledger, &mut budget_bytes).await.ok()??;
                members.clone_from(&previous);
                let mut has_changed = false;
                for (position, entry) in (ledger.size - tail.len() as u64..).zip(&tail) {
                    has_changed |= apply_entry(&mut members, position, entry);
                }
                // The entry before the changes may be another bank's large batch.
                if has_changed
                    && epoch + 1 == end_epoch
                    && let Some(members) = check_members_hash(members.clone(), expected_hash).await
                {
                    return Some(members);
                }
            }
        }
        check_members_hash(members, expected_hash).await
    }

    /// Returns the last entries of the epoch that `link` closes. They include each motion that has closed it.
    pub async fn read_closing_entries(&self, link: &EpochLink) -> Result<Vec<Entry>, ClientError> {
        let (header, mut tail, mut budget_bytes) = (link.certificate.header, Vec::new(), usize::MAX);
        while self.extend_tail(&mut tail, header.epoch, header.ledger, &mut budget_bytes).await?
            == Some(false)
        {}
        Ok(tail)
    }

    /// Prepends as many entries as `tail` has, or one, to the last entries of `epoch`. Returns whether it now has all
    /// changes of members: they are in the closing block, and no batch follows one. Returns `None` past the budget.
    async fn extend_tail(
        &self,
        tail: &mut Vec<Entry>,
        epoch: u64,
        ledger: LedgerCommitment,
        budget_bytes: &mut usize,
    ) -> Result<Option<bool>, ClientError> {
        let end = ledger.size - tail.len() as u64;
        let start = end.saturating_sub(tail.len().max(1) as u64);
        let (mut reader, mut entries) = (self.read_history(start, ledger).with_end(end), Vec::new());
        while let Some(page) = reader.read_page().await? {
            if *budget_bytes == 0 {
                return Ok(None);
            }
            *budget_bytes = budget_bytes.saturating_sub(borsh::object_length(&page.entries).unwrap_or(0));
            entries.extend(page.entries);
        }
        entries.append(tail);
        let closing_time_ms = entries.last().map(|entry| entry.time_ms);
        let is_earlier = |entry: &Entry| {
            (entry.epoch, Some(entry.time_ms)) != (epoch, closing_time_ms)
                || matches!(entry.body, EntryBody::Batch { .. })
        };
        let first_index = entries.iter().rposition(is_earlier).map_or(0, |index| index + 1);
        *tail = entries.split_off(first_index);
        Ok(Some(first_index > 0 || start == 0))
    }
}
