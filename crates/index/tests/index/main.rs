//! The index against mock nodes. Its answers are compared with those of a scan of the history.

mod answers;
mod faults;
#[path = "../../../client/tests/client/mock_ledger.rs"]
mod mock_ledger;
#[allow(dead_code)]
#[path = "../../../client/tests/client/mock_node.rs"]
mod mock_node;
mod other_histories;
mod pages;

use std::{fs, ops::Range, path::PathBuf, sync::Arc};

use meridel_client::{BusinessTimeZone, Client, ClientOptions, Movement, StatementQuery, Verifier};
use meridel_index::{FeedQuery, Freshness, HistoryIndex, LookupKey, LookupQuery};
use meridel_iso20022::StatementFormat;
use meridel_types::{testing::get_euro, *};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use tempfile::TempDir;

use crate::mock_node::{MockCluster, get_bank};

const IDENTIFIER_COUNT: u8 = 12;

struct Fixture {
    cluster: MockCluster,
    directory: TempDir,
    random: StdRng,
}

impl Fixture {
    async fn start(seed: u64) -> Self {
        let (cluster, directory) = (MockCluster::start(4).await, tempfile::tempdir().unwrap());
        Self { cluster, directory, random: StdRng::seed_from_u64(seed) }
    }

    fn build_options(&self) -> ClientOptions {
        let verifier =
            Verifier::new(Arc::clone(&self.cluster.consortium.genesis), Some(self.directory.path()));
        ClientOptions { verifier: verifier.unwrap(), ..self.cluster.build_options() }
    }

    /// Opens the index of bank 0, as another process would.
    fn open_index(&self) -> HistoryIndex {
        HistoryIndex::open(Client::new(self.build_options()).unwrap()).unwrap()
    }

    fn list_segments(&self) -> Vec<PathBuf> {
        let files = fs::read_dir(self.open_index().get_status().directory).unwrap();
        let mut paths = Vec::from_iter(files.map(|file| file.unwrap().path()));
        paths.sort();
        paths
    }

    fn pay_own_bank(&self, batch_id: &str, amounts: &[u64]) {
        let payments = Vec::from_iter(amounts.iter().map(|amount| (0, *amount)));
        let batch = self.cluster.consortium.sign_batch(1, batch_id, &payments);
        self.cluster.lock_state().ledger.submit_item(&Item::Batch(batch)).unwrap();
    }

    /// Adds fundings, and batches whose identifiers often repeat, with every kind of result.
    fn add_entries(&mut self, count: usize) {
        let (random, consortium) = (&mut self.random, &self.cluster.consortium);
        let ledger = &mut self.cluster.lock_state().ledger;
        for _ in 0..count {
            ledger.time_ms += 1000 * random.random_range(0..3);
            if random.random_ratio(1, 10) {
                let amount = random.random_range(-50..0) + 100 * random.random_range(0..2) * 2;
                ledger.pass_motion(MotionAction::Fund { bank: get_bank(0), currency: get_euro(), amount });
                continue;
            }
            let debtor = random.random_range(0..4);
            let batch_id = random.random_range(0..IDENTIFIER_COUNT * 8).to_string();
            let mut batch =
                consortium.build_batch(debtor, &batch_id, &vec![(0, 1); random.random_range(1..6)]);
            for transfer in &mut batch.transfers {
                transfer.creditor = get_bank(random.random_range(0..4));
                transfer.amount =
                    if random.random_ratio(1, 8) { MAX_AMOUNT } else { random.random_range(1..1000) };
                let [uetr, reference] = [(); 2].map(|()| random.random_range(0..IDENTIFIER_COUNT * 3));
                transfer.uetr = (uetr < IDENTIFIER_COUNT).then_some(Uetr([uetr; 16]));
                transfer.reference = (reference < IDENTIFIER_COUNT).then(|| reference.to_string());
            }
            ledger.submit_item(&Item::Batch(batch.sign(&consortium.secrets[debtor].payment_key))).unwrap();
        }
    }

    fn get_time_ms(&self) -> u64 {
        self.cluster.lock_state().ledger.ledger.compute_commitment().time_ms
    }

    fn list_entries(&self) -> Vec<Entry> {
        let ledger = &self.cluster.lock_state().ledger;
        (0..ledger.ledger.get_size()).map(|position| ledger.build_receipt(position).unwrap().entry).collect()
    }

    fn list_expected_movements(&self, bank: BankId) -> Vec<Movement> {
        let entries = std::iter::zip(0.., self.list_entries());
        entries.flat_map(|(position, entry)| meridel_client::list_movements(bank, position, &entry)).collect()
    }

    async fn check_lookups(&self, index: &HistoryIndex) {
        let entries = self.list_entries();
        for number in 0..=IDENTIFIER_COUNT {
            let (uetr, text) = (Uetr([number; 16]), number.to_string());
            for key in
                [LookupKey::Uetr(uetr), LookupKey::Reference(text.clone()), LookupKey::BatchId(text.clone())]
            {
                let mut expected = Vec::new();
                for (position, entry) in std::iter::zip(0.., &entries) {
                    let EntryBody::Batch { batch, .. } = &entry.body else { continue };
                    let is_match = |index: &usize| match &key {
                        LookupKey::Uetr(_) => batch.transfers[*index].uetr == Some(uetr),
                        LookupKey::Reference(_) => batch.transfers[*index].reference.as_ref() == Some(&text),
                        LookupKey::BatchId(_) => batch.batch_id == text,
                    };
                    expected
                        .extend((0..batch.transfers.len()).filter(is_match).map(|index| (position, index)));
                }
                let page =
                    index.find_transfers(&LookupQuery::new(key.clone()), Freshness::Fresh).await.unwrap();
                let found =
                    Vec::from_iter(page.transfers.iter().map(|found| (found.position, found.transfer_index)));
                assert_eq!((found, page.complete), (expected, true), "{key:?}");
            }
        }
    }

    async fn check_feed(&self, index: &HistoryIndex) {
        for bank in [get_bank(0), get_bank(1)] {
            let (mut query, mut movements) = (FeedQuery { limit: 7, ..FeedQuery::new(bank, 0) }, Vec::new());
            loop {
                let page = index.read_feed(query, Freshness::Fresh).await.unwrap();
                let last_position = page.movements.last().map(|movement| movement.position);
                assert!(
                    page.movements.get(6).is_none_or(|movement| Some(movement.position) == last_position)
                );
                movements.extend(page.movements);
                query.cursor = page.cursor;
                if page.complete {
                    break;
                }
            }
            assert_eq!(movements, self.list_expected_movements(bank));
        }
    }

    async fn check_statement(&self, index: &HistoryIndex, period_ms: Range<u64>) {
        let (query, file) = (build_statement_query(period_ms), tempfile::NamedTempFile::new().unwrap());
        let mut expected_bytes = Vec::new();
        let expected = index.get_client().write_statement(&query, &mut expected_bytes).await.unwrap();
        assert_eq!(
            index.write_statement(&query, Freshness::Fresh, file.reopen().unwrap()).await.unwrap(),
            expected
        );
        assert_eq!(fs::read_to_string(file.path()).unwrap(), String::from_utf8(expected_bytes).unwrap());
    }

    async fn check_answers(&self, index: &HistoryIndex) {
        self.check_feed(index).await;
        self.check_lookups(index).await;
        let time_ms = self.get_time_ms();
        for period_ms in [0..time_ms - 9000, time_ms - 9000..time_ms - 2500, time_ms - 2500..time_ms + 1] {
            self.check_statement(index, period_ms).await;
        }
    }
}

fn build_statement_query(period_ms: Range<u64>) -> StatementQuery {
    let (time_zone, format) = (BusinessTimeZone::default(), StatementFormat::Csv);
    StatementQuery { bank: get_bank(0), currency: get_euro(), period_ms, time_zone, format, page: None }
}
