//! Times the execution of blocks with queues and trades at their limits, on one thread and without signatures.
//!
//! Results: journal/queue-and-offsetting.md.

use std::{sync::Arc, time::Instant};

use meridel_ledger::{BatchRecords, Execution, Ledger};
use meridel_types::{
    BankId, Batch, Currency, CurrencyDefinition, GenesisAccount, Hash, Item, MAX_BANK_WAITING_COUNT,
    MAX_WAITING_COUNT, MotionAction, Priority, Signature, SignedBatch, TradeTerms, Transfer, Uetr, decode,
    encode,
    testing::{TEST_TIME_MS, TestConsortium, get_euro},
};

const BANK_COUNT: usize = MAX_WAITING_COUNT / MAX_BANK_WAITING_COUNT;
const BALANCE: u64 = 1_000_000_000;
const REPEAT_COUNT: usize = 31;

struct Benchmark {
    consortium: TestConsortium,
    draw_count: u64,
}

fn get_dollar() -> Currency {
    "USD".parse().unwrap()
}

fn build_item(batch: Batch) -> Item {
    Item::Batch(SignedBatch::new(batch, Signature([0; 64])))
}

/// Returns the child of `parent`, and the number of transfers that its resolution ends.
fn execute_block(parent: &Ledger, items: &[Item]) -> (Ledger, usize) {
    let (mut execution, index) = (Execution::new(parent), BatchRecords::default());
    execution.advance_time(TEST_TIME_MS);
    execution.screen_batches(items.iter().filter_map(Item::as_batch), &index);
    items.iter().for_each(|item| execution.apply_certified_item(item, &index).unwrap().unwrap());
    execution.resolve_queues();
    let block = execution.finish();
    block.ledger.compute_commitment();
    (block.ledger, block.entries.last().map_or(0, |last| last.entry.get_resolved_transfers().len()))
}

fn report_time(name: &str, mut run: impl FnMut() -> usize) {
    let mut count = 0;
    let mut times_us = [(); REPEAT_COUNT].map(|()| {
        let start = Instant::now();
        count = run();
        start.elapsed().as_secs_f64() * 1e6
    });
    times_us.sort_by(f64::total_cmp);
    let [min_us, median_us, max_us] = [0, REPEAT_COUNT / 2, REPEAT_COUNT - 1].map(|index| times_us[index]);
    println!("{name:<62} {min_us:>7.0} {median_us:>7.0} {max_us:>7.0} {count:>6}");
}

fn report_block(name: &str, parent: &Ledger, items: &[Item]) {
    report_time(name, || execute_block(parent, items).1);
}

impl Benchmark {
    fn new() -> Self {
        let mut consortium = TestConsortium::new(BANK_COUNT, 10);
        let genesis = Arc::make_mut(&mut consortium.genesis);
        genesis.currencies.push(CurrencyDefinition { code: get_dollar(), exponent: 2 });
        let list_accounts = |bank| {
            [get_euro(), get_dollar()].map(|currency| GenesisAccount {
                bank,
                currency,
                balance: BALANCE as i64,
                credit_limit: 0,
            })
        };
        genesis.accounts = (0..BANK_COUNT).map(BankId::from_devnet_index).flat_map(list_accounts).collect();
        consortium.chain_id = genesis.compute_chain_id();
        Self { consortium, draw_count: 0 }
    }

    fn draw_number(&mut self, limit: u64) -> u64 {
        self.draw_count += 1;
        let hash = Hash::digest_value("draw", &self.draw_count);
        u64::from_le_bytes(std::array::from_fn(|index| hash.0[index])) % limit
    }

    fn draw_creditor(&mut self, debtor: usize) -> usize {
        (debtor + 1 + self.draw_number(BANK_COUNT as u64 - 1) as usize) % BANK_COUNT
    }

    fn build_batch(&mut self, debtor: usize, payments: &[(usize, u64)], queue: Option<Priority>) -> Batch {
        let batch_id = self.draw_number(u64::MAX).to_string();
        let mut batch = self.consortium.build_batch(debtor, &batch_id, payments);
        for transfer in &mut batch.transfers {
            let uetr = Some(Uetr(u128::from(self.draw_number(u64::MAX)).to_le_bytes()));
            *transfer = Transfer { uetr, reference: Some("INVOICE 2027-000001".into()), ..transfer.clone() };
        }
        Batch { queue, ..batch }
    }

    /// Builds batches of 10 transfers that settle at once.
    fn build_traffic(&mut self, batch_count: usize) -> Vec<Item> {
        let build_batch = |_| {
            let debtor = self.draw_number(BANK_COUNT as u64) as usize;
            let payments = [(); 10].map(|()| (self.draw_creditor(debtor), 1 + self.draw_number(1_000_000)));
            build_item(self.build_batch(debtor, &payments, None))
        };
        (0..batch_count).map(build_batch).collect()
    }

    /// Builds a batch of `count` queueing transfers for each bank. `choose` takes the debtor and the transfer's index.
    fn build_queues(
        &mut self,
        count: usize,
        choose: impl Fn(&mut Self, usize, usize) -> (usize, u64),
    ) -> Vec<Item> {
        let build_queue = |debtor| {
            let payments = Vec::from_iter((0..count).map(|index| choose(self, debtor, index)));
            build_item(self.build_batch(debtor, &payments, Some(Priority::Normal)))
        };
        (0..BANK_COUNT).map(build_queue).collect()
    }

    /// Builds `count` legs for each bank. With `are_mirrored`, each has a match.
    fn build_legs(&mut self, count: usize, amount: u64, are_mirrored: bool) -> Vec<Item> {
        let build_leg = |number: usize| {
            let (debtor, index) = (number % BANK_COUNT, number / BANK_COUNT);
            let [currency, receive_currency] =
                if debtor % 2 == 0 { [get_euro(), get_dollar()] } else { [get_dollar(), get_euro()] };
            let mut leg = self.build_batch(debtor, &[(debtor ^ 1, amount)], None);
            leg.transfers[0].currency = currency;
            let trade_id = format!("FX-{}", if are_mirrored { index } else { number });
            build_item(Batch {
                trade: Some(Box::new(TradeTerms { trade_id, receive_currency, receive_amount: amount })),
                ..leg
            })
        };
        (0..count * BANK_COUNT).map(build_leg).collect()
    }

    fn build_motion(&self, action: MotionAction) -> [Item; 1] {
        [Item::Motion(Box::new(self.consortium.approve_motion(action, 1)))]
    }

    /// Times 100 consecutive blocks, since balances that drift can wake the resolution.
    fn report_traffic(&mut self, name: &str, parent: &Ledger) {
        for batch_count in [10, 300] {
            let blocks = Vec::from_iter((0..100).map(|_| self.build_traffic(batch_count)));
            report_time(&format!("100 blocks of {batch_count} batches, {name}"), || {
                let execute_child = |(ledger, count), items: &Vec<Item>| {
                    let (child, ended_count) = execute_block(&ledger, items);
                    (child, count + ended_count)
                };
                blocks.iter().fold((parent.clone(), 0), execute_child).1
            });
        }
    }

    /// Times the blocks on a ledger that `items` nearly fill.
    fn report_full_ledger(&mut self, name: &str, empty: &Ledger, items: &[Item]) {
        let (full, _) = execute_block(empty, items);
        report_block(&format!("Queue them all, {name}"), empty, items);
        self.report_traffic(name, &full);
        let one_each = self.build_queues(1, |_, debtor, _| {
            ((debtor + 1) % BANK_COUNT, 90_000 * BALANCE + 9 * BALANCE * debtor as u64)
        });
        report_block(&format!("One bank queues one more, {name}"), &full, &one_each[..1]);
        report_block(&format!("Each bank queues one more, {name}"), &full, &one_each);
    }
}

fn main() {
    let mut benchmark = Benchmark::new();
    let (empty, count) =
        (Ledger::new(benchmark.consortium.genesis.clone()).unwrap(), MAX_BANK_WAITING_COUNT - 1);
    println!("{:<62} {:>7} {:>7} {:>7} {:>6}", "Microseconds", "least", "median", "most", "ended");
    benchmark.report_traffic("none waits", &empty);

    // No bank can pay its first transfer, so every transfer is dropped.
    let random = benchmark.build_queues(count, |benchmark, debtor, index| match index {
        0 => ((debtor + 1) % BANK_COUNT, 2_000 * BALANCE * (debtor as u64 + 1)),
        _ => (benchmark.draw_creditor(debtor), BALANCE + benchmark.draw_number(BALANCE)),
    });
    benchmark.report_full_ledger("random creditors", &empty, &random);
    // Only bank 0 lacks anything at first, and each drop overdraws exactly the next bank of the cycle.
    let cycle = benchmark.build_queues(count, |_, debtor, index| {
        (
            (debtor + BANK_COUNT - 1) % BANK_COUNT,
            if (debtor, index) == (0, 0) { 1_500 * BALANCE } else { 1_000 * BALANCE },
        )
    });
    benchmark.report_full_ledger("one cycle", &empty, &cycle);
    let unmatched = benchmark.build_legs(count, 1, false);
    benchmark.report_full_ledger("unmatched legs", &empty, &unmatched);
    let unfunded = benchmark.build_legs(count, 10 * BALANCE, true);
    benchmark.report_full_ledger("unfunded pairs", &empty, &unfunded);

    let (gridlocked, _) = execute_block(&empty, &cycle);
    let (bank, currency) = (BankId::from_devnet_index(0), get_euro());
    let funding = benchmark.build_motion(MotionAction::Fund { bank, currency, amount: 500 * BALANCE as i64 });
    report_block("Settle the whole cycle", &gridlocked, &funding);
    report_block("Queue and settle all pairs", &empty, &benchmark.build_legs(count + 1, 1, true));
    report_block(
        "Suspend a member of the cycle",
        &gridlocked,
        &benchmark.build_motion(MotionAction::Suspend { bank }),
    );
    let bytes = encode(&gridlocked.to_snapshot());
    report_time(&format!("Encode a snapshot of {} bytes", bytes.len()), || {
        std::hint::black_box(encode(&gridlocked.to_snapshot()));
        0
    });
    report_time("Restore that snapshot", || {
        Ledger::from_snapshot(benchmark.consortium.genesis.clone(), decode(&bytes).unwrap()).unwrap();
        0
    });
}
