//! Fills the banks' queues with transfers that never settle, to measure what they cost other traffic.

use anyhow::{Result, ensure};
use meridel_types::{Batch, MAX_WAITING_AMOUNT, Outcome, Priority, Transfer, Uetr};

use super::Cluster;

impl Cluster {
    /// Queues `count` transfers of each driven bank, which wait beyond `duration_us`. Returns how many wait.
    pub fn fill_queues(&self, count: usize, duration_us: u64) -> Result<usize> {
        let (signer, currencies) = (self.build_signer(duration_us)?, &self.get_genesis().currencies);
        ensure!(currencies.len() >= 2, "--waiting-transfers needs two currencies in genesis");
        let queue_transfers = async |bank: usize| -> Result<usize> {
            // Each bank pays the next one. The last pays in another currency, so there is no cycle to offset.
            let creditor = (bank + 1) % self.get_voter_count();
            let build_transfer = |_| Transfer {
                creditor: self.get_bank_id(creditor),
                currency: currencies[usize::from(creditor == 0)].code,
                amount: MAX_WAITING_AMOUNT,
                reference: None,
                uetr: Some(Uetr(rand::random())),
            };
            let batch = signer.build_batch(
                bank,
                format!("waiting-{:08x}", rand::random::<u32>()),
                (0..count).map(build_transfer).collect(),
            );
            let signed = signer.add_signature(bank, Batch { queue: Some(Priority::Normal), ..batch });
            let receipt = self.get_operator().submit_batch(&signed).await?;
            Ok(receipt
                .entry
                .list_transfers(receipt.position)
                .filter(|record| record.outcome == Outcome::Queued)
                .count())
        };
        self.run_calls(self.banks.iter().copied(), queue_transfers).into_iter().sum()
    }
}
