//! The bank's accounts and queue for `/metrics`, which waits for no node.

use std::{sync::Arc, time::Duration};

use meridel_client::{Client, VerifiedRead};
use prometheus_client::{
    metrics::{family::Family, gauge::Gauge},
    registry::Registry,
};
use tokio::time::sleep;

use crate::message::sum_amounts;

const READ_INTERVAL: Duration = Duration::from_secs(10);

type CurrencyGauges = Family<[(&'static str, String); 1], Gauge>;

/// In minor units, from the last verified read. `ledger_read_age_seconds` shows when reads fail.
#[derive(Default)]
pub(crate) struct BalanceGauges {
    balances: CurrencyGauges,
    available_funds: CurrencyGauges,
    queued_amounts: CurrencyGauges,
    queued_count: Gauge,
    first_expiry_s: Gauge,
}

impl BalanceGauges {
    pub fn start(client: Client) -> Arc<Self> {
        let gauges = Arc::<Self>::default();
        tokio::spawn(Arc::clone(&gauges).read_periodically(client));
        gauges
    }

    pub fn register_gauges(&self, registry: &mut Registry) {
        registry.register("balance", "The bank's balance, in minor units", self.balances.clone());
        registry.register(
            "available_funds",
            "That balance plus the credit limit",
            self.available_funds.clone(),
        );
        registry.register(
            "queued_amount",
            "The sum of the bank's waiting transfers",
            self.queued_amounts.clone(),
        );
        registry.register("queued_transfers", "Their number, in all currencies", self.queued_count.clone());
        registry.register(
            "queue_expiry_seconds",
            "When the first of them expires, or 0",
            self.first_expiry_s.clone(),
        );
    }

    async fn read_periodically(self: Arc<Self>, client: Client) {
        loop {
            if let Ok(read) = client.read_queue(client.get_bank()).await {
                self.update_gauges(&read);
            }
            sleep(READ_INTERVAL).await;
        }
    }

    fn update_gauges(&self, VerifiedRead { accounts, queue, .. }: &VerifiedRead) {
        let queued_amounts = sum_amounts(queue.iter().map(|queued| &queued.transfer));
        for account in accounts {
            let labels = [("currency", account.currency.to_string())];
            self.balances.get_or_create(&labels).set(account.balance);
            let available = account.balance.saturating_add_unsigned(account.credit_limit);
            self.available_funds.get_or_create(&labels).set(available);
            let queued_amount = queued_amounts.get(&account.currency).copied().unwrap_or(0);
            self.queued_amounts.get_or_create(&labels).set(queued_amount.try_into().unwrap_or(i64::MAX));
        }
        self.queued_count.set(queue.len() as i64);
        self.first_expiry_s
            .set(queue.iter().map(|queued| (queued.expires_at_ms / 1000) as i64).min().unwrap_or(0));
    }
}
