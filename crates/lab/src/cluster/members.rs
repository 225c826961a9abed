//! Members without a node, whose indexes follow those of the voters.

use std::{collections::BTreeSet, ops::Range, thread, time::Duration};

use anyhow::{Context, Result, ensure};
use meridel_client::get_unix_ms;
use meridel_types::{Addresses, BankId, Decision, Hash, MAX_AMOUNT, MemberSecrets, MotionAction, encode};

use super::Cluster;

const READ_TIMEOUT: Duration = Duration::from_secs(30);
const SETUP_TIMEOUT_MS: u64 = 900_000;
/// The motions that are in flight together, and so can share an epoch change.
const MOTION_THREAD_COUNT: usize = 64;

#[derive(Clone, Copy, Debug, Default, clap::Args)]
#[command(next_help_heading = "Members without a node")]
pub struct MemberOptions {
    /// Registers members up to this number before time zero. Of several processes, run the one with bank 0 first.
    #[arg(long, default_value_t = 0)]
    pub members: usize,
    /// This many of them share --rate with the voters. Member i pays through node i % the number of voters.
    #[arg(long, default_value_t = 0, conflicts_with_all = ["gateway", "debtors"])]
    pub paying_members: usize,
}

impl Cluster {
    fn list_member_indexes(&self, count: usize) -> Range<usize> {
        self.get_voter_count()..self.get_voter_count() + count
    }

    /// The keys follow from a secret of the cluster directory, so that every process has them.
    fn derive_secrets(&self, index: usize) -> Result<MemberSecrets> {
        let root = self.get_node(0).read_operator_token()?;
        let derive_seed = |role| Hash::digest_parts(&[root.as_bytes(), &encode(&(index as u64, role))]).0;
        let scheme = self.get_genesis().signature_scheme;
        Ok(MemberSecrets::from_seeds(BankId::from_devnet_index(index), scheme, derive_seed))
    }

    /// Makes this process drive the paying members of its banks' nodes.
    pub fn select_paying_members(&self, options: MemberOptions) -> Result<()> {
        ensure!(options.paying_members <= options.members, "--paying-members exceeds --members");
        let indexes = self.list_member_indexes(options.paying_members);
        let indexes = indexes.filter(|index| self.banks.contains(&(index % self.get_voter_count())));
        let secrets = indexes.map(|index| Ok((index, self.derive_secrets(index)?))).collect::<Result<_>>()?;
        self.paying_members.set(secrets).ok().context("the paying members are already selected")
    }

    /// Registers those that the ledger lacks, and gives credit to the paying ones among them.
    pub fn register_members(&self, options: MemberOptions) -> Result<()> {
        if options.members == 0 || !self.banks.contains(&0) {
            return Ok(());
        }
        let records = self.read_ledger(READ_TIMEOUT)?.members;
        let banks = BTreeSet::from_iter(records.iter().map(|record| record.member.bank));
        let indexes = self.list_member_indexes(options.members);
        let indexes =
            Vec::from_iter(indexes.filter(|index| !banks.contains(&BankId::from_devnet_index(*index))));
        let (deadline_ms, paying_indexes) =
            (get_unix_ms() + SETUP_TIMEOUT_MS, self.list_member_indexes(options.paying_members));
        let register = |&index: &usize| {
            let member = Box::new(self.derive_secrets(index)?.build_member(Addresses::default()));
            let (bank, currencies) = (member.bank, &self.get_genesis().currencies);
            let limits = currencies.iter().filter(|_| paying_indexes.contains(&index)).map(|definition| {
                MotionAction::ChangeLimit { bank, currency: definition.code, credit_limit: MAX_AMOUNT }
            });
            for action in std::iter::once(MotionAction::Register { member }).chain(limits) {
                let decision = self.pass_motion(action, &|| get_unix_ms() > deadline_ms)?;
                ensure!(matches!(decision, Decision::Applied { .. }), "a motion on {bank} has {decision:?}");
            }
            Ok(())
        };
        thread::scope(|scope| {
            let chunks = indexes.chunks(indexes.len().div_ceil(MOTION_THREAD_COUNT).max(1));
            let threads =
                Vec::from_iter(chunks.map(|chunk| scope.spawn(|| chunk.iter().try_for_each(register))));
            threads.into_iter().try_for_each(|thread| thread.join().expect("a motion does not panic"))
        })
    }
}
