//! The bank's accounts for `/metrics`, which waits for no node.

use std::{sync::Arc, time::Duration};

use meridel_client::Client;
use prometheus_client::{
    metrics::{family::Family, gauge::Gauge},
    registry::Registry,
};
use tokio::time::sleep;

const READ_INTERVAL: Duration = Duration::from_secs(10);

type CurrencyGauges = Family<[(&'static str, String); 1], Gauge>;

/// In minor units, from the last verified read. `ledger_read_age_seconds` shows when reads fail.
#[derive(Default)]
pub(crate) struct BalanceGauges {
    balances: CurrencyGauges,
    available_funds: CurrencyGauges,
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
    }

    async fn read_periodically(self: Arc<Self>, client: Client) {
        loop {
            let read = client.read_state(Some(client.get_bank()), false).await;
            for account in read.map(|read| read.accounts).unwrap_or_default() {
                let labels = [("currency", account.currency.to_string())];
                self.balances.get_or_create(&labels).set(account.balance);
                let available = account.balance.saturating_add_unsigned(account.credit_limit);
                self.available_funds.get_or_create(&labels).set(available);
            }
            sleep(READ_INTERVAL).await;
        }
    }
}
