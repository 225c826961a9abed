//! Synthetic load: Poisson arrivals, with debtors and creditors from a Zipf distribution.

use anyhow::{Result, ensure};
use meridel_ledger::{DUPLICATE_UETR_BYTES, UNSETTLED_DIVISOR};
use meridel_types::{CurrencyDefinition, Genesis, Hash, MAX_TRANSFER_COUNT, Transfer, Uetr};
use rand::{
    RngExt, SeedableRng,
    distr::{Distribution, weighted::WeightedIndex},
    rngs::SmallRng,
    seq::{IndexedRandom, SliceRandom},
};

use super::{BatchSigner, Call, Class, Operation, Schedule, estimate_batch_bytes, prepare_schedule};

/// A Poisson process has no memory, so chunks of this length can be drawn independently.
const CHUNK_US: u64 = 20_000;
const CHUNKS_PER_SECOND: u64 = 1_000_000 / CHUNK_US;
const MAX_RATE: f64 = 10_000_000.0;
/// Amounts are log-uniform from one major unit to this many.
const MAX_MAJOR_UNITS: f64 = 10_000.0;
/// The limit for debtors that send the whole rate. Nobody pays them back, so their default balances would last
/// for 2.8 million transfers of the usual amounts. These last for 140 million.
const MAX_ONE_WAY_MAJOR_UNITS: f64 = 100.0;
/// Upper bounds for the encoding of a batch without its transfers, and of one transfer.
const BATCH_BYTES: f64 = 160.0;
const TRANSFER_BYTES: f64 = 45.0;
/// The backlog of a fault makes one minute carry the load of several.
const BURST_FACTOR: f64 = 2.0;
/// The batches per second of one client. That is half of what its thread carries, so that a backlog drains.
const CLIENT_RATE: f64 = 13_000.0;
/// Beside saturated nodes, a thread gets a quarter of a core. See journal/bugs/starved-generator.md.
const SHARED_CLIENT_RATE: f64 = CLIENT_RATE / 4.0;
const MAX_CLIENT_COUNT: usize = 8;

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Load")]
pub struct WorkloadOptions {
    /// Batches per second, of all banks together.
    #[arg(long, default_value_t = 2000.0)]
    pub rate: f64,
    #[arg(long, default_value_t = 10)]
    pub transfers_per_batch: usize,
    /// Verified balance reads per second, of all banks together [default: 0; in a drill, a tenth of --rate].
    #[arg(long)]
    pub read_rate: Option<f64>,
    /// Sends each read to a random node instead of the bank's own.
    #[arg(long)]
    pub read_any_node: bool,
    /// Adds one batch of this many transfers each second.
    #[arg(long, value_name = "TRANSFERS")]
    pub large_batch: Option<usize>,
    /// Further batches per second from one bank, which gives up on a batch that its node refuses.
    #[arg(long, default_value_t = 0.0)]
    pub overload_rate: f64,
    /// The index of the bank that sends --overload-rate.
    #[arg(long, default_value_t = 0)]
    pub overload_bank: usize,
    /// Gives up on a batch that the cluster refuses as overloaded, instead of repeating it.
    #[arg(long)]
    pub drop_refused: bool,
    /// The share of transfers that take their UETR from a small set, so that most are duplicates.
    #[arg(long, default_value_t = 0.001)]
    pub repeated_uetr_share: f64,
    /// The exponent of the Zipf distribution; 0 is uniform.
    #[arg(long, default_value_t = 1.0)]
    pub skew: f64,
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
}

impl WorkloadOptions {
    fn compute_weights(&self, bank_count: usize) -> Vec<f64> {
        let mut weights = Vec::from_iter((1..=bank_count).map(|rank| (rank as f64).powf(-self.skew)));
        weights.shuffle(&mut SmallRng::seed_from_u64(self.seed));
        weights
    }

    pub fn validate(&self, bank_count: usize) -> Result<()> {
        for (name, rate) in [
            ("--rate", self.rate),
            ("--read-rate", self.read_rate.unwrap_or(0.0)),
            ("--overload-rate", self.overload_rate),
        ] {
            ensure!((0.0..=MAX_RATE).contains(&rate), "{name} is {rate}, expected 0 to {MAX_RATE}");
        }
        for (name, count) in [
            ("--transfers-per-batch", self.transfers_per_batch),
            ("--large-batch", self.large_batch.unwrap_or(1)),
        ] {
            ensure!(
                (1..=MAX_TRANSFER_COUNT).contains(&count),
                "{name} is {count}, expected 1 to {MAX_TRANSFER_COUNT}"
            );
        }
        ensure!(bank_count >= 2, "transfers need at least 2 banks, found {bank_count}");
        ensure!((0.0..=4.0).contains(&self.skew), "--skew is {}, expected 0 to 4", self.skew);
        let share = self.repeated_uetr_share;
        ensure!((0.0..=1.0).contains(&share), "--repeated-uetr-share is {share}, expected 0 to 1");
        ensure!(self.overload_bank < bank_count, "--overload-bank must be below {bank_count}");
        Ok(())
    }
}

/// The part of the load that one process sends. Processes with the same options and disjoint
/// `debtors` add up to the whole load.
pub struct Workload {
    options: WorkloadOptions,
    signer: BatchSigner,
    currencies: Vec<CurrencyDefinition>,
    debtors: Vec<usize>,
    debtor_distribution: WeightedIndex<f64>,
    creditor_distribution: WeightedIndex<f64>,
    bank_count: usize,
    node_count: usize,
    /// The fraction of all arrivals that belongs to `debtors`.
    share: f64,
    max_major_units: f64,
    large_batch_bank: usize,
    /// Keeps the batch ids and the UETRs of several runs on one cluster apart.
    run_id: u32,
}

impl Workload {
    pub fn new(options: WorkloadOptions, genesis: &Genesis, signer: BatchSigner) -> Result<Self> {
        Self::with_members(options, genesis, signer, 0)
    }

    /// The `member_count` members after those of genesis pay and receive too.
    pub fn with_members(
        options: WorkloadOptions,
        genesis: &Genesis,
        signer: BatchSigner,
        member_count: usize,
    ) -> Result<Self> {
        let (node_count, bank_count) = (genesis.members.len(), genesis.members.len() + member_count);
        options.validate(node_count)?;
        let weights = options.compute_weights(bank_count);
        let debtors = signer.list_banks();
        let debtor_distribution = WeightedIndex::new(debtors.iter().map(|&bank| weights[bank]))?;
        Ok(Self {
            share: debtor_distribution.total_weight() / weights.iter().sum::<f64>(),
            creditor_distribution: WeightedIndex::new(&weights)?,
            large_batch_bank: weights.iter().position(|weight| *weight == 1.0).unwrap_or(0),
            currencies: genesis.currencies.clone(),
            max_major_units: MAX_MAJOR_UNITS,
            run_id: rand::random(),
            options,
            signer,
            debtors,
            debtor_distribution,
            bank_count,
            node_count,
        })
    }

    /// Lets the debtors send the whole rate, instead of their share of it.
    pub fn with_whole_rate(self) -> Self {
        Self { share: 1.0, max_major_units: MAX_ONE_WAY_MAJOR_UNITS, ..self }
    }

    /// Returns the batches per second of each bank, by index, whichever process sends them.
    fn list_bank_rates(&self) -> Vec<f64> {
        let weights = self.options.compute_weights(self.bank_count);
        let unit_rate = self.options.rate * self.share / self.debtor_distribution.total_weight();
        let mut rates = Vec::from_iter(weights.iter().map(|weight| weight * unit_rate));
        rates[self.options.overload_bank] += self.options.overload_rate;
        rates
    }

    /// Returns the number of clients that each bank needs, by index.
    /// If `shares_cores`, the clients verify receipts on the machine that runs all nodes.
    pub fn list_client_counts(&self, shares_cores: bool) -> Vec<usize> {
        let client_rate = if shares_cores { SHARED_CLIENT_RATE } else { CLIENT_RATE };
        let count_clients = |(bank, rate): (usize, f64)| {
            let rate = if self.debtors.contains(&bank) { rate } else { 0.0 };
            ((rate / client_rate).ceil() as usize).clamp(1, MAX_CLIENT_COUNT)
        };
        self.list_bank_rates().into_iter().enumerate().map(count_clients).collect()
    }

    /// Returns the daily allowance that the busiest bank needs, for its batches in `duration_s` and for its
    /// duplicate UETRs in a minute.
    pub fn estimate_daily_bytes(&self, duration_s: f64) -> u64 {
        let WorkloadOptions { transfers_per_batch, large_batch, repeated_uetr_share, .. } = self.options;
        let batch_rate = self.list_bank_rates().into_iter().fold(0.0, f64::max);
        let transfer_rate = batch_rate * transfers_per_batch as f64 + large_batch.unwrap_or(0) as f64;
        let total_bytes = duration_s * (batch_rate * BATCH_BYTES + transfer_rate * TRANSFER_BYTES);
        let duplicate_count = 60.0 * BURST_FACTOR * transfer_rate * repeated_uetr_share;
        (total_bytes as u64)
            .max((duplicate_count as u64).saturating_mul(DUPLICATE_UETR_BYTES * UNSETTLED_DIVISOR))
    }

    /// Signs up to `lookahead_bytes` of batches before it returns.
    pub fn into_schedule(self, duration_us: u64, lookahead_bytes: u64) -> Schedule {
        let WorkloadOptions { rate, read_rate, transfers_per_batch, large_batch, .. } = self.options;
        let bytes_per_second = (rate * self.share + self.get_overload_rate())
            * estimate_batch_bytes(transfers_per_batch)
            + read_rate.unwrap_or(0.0) * self.share * size_of::<Operation>() as f64
            + estimate_batch_bytes(large_batch.unwrap_or(0));
        let lookahead_count = (lookahead_bytes as f64 / bytes_per_second * CHUNKS_PER_SECOND as f64) as u64;
        prepare_schedule(duration_us.div_ceil(CHUNK_US), lookahead_count, move |index| {
            let mut operations = self.build_chunk(index);
            operations.retain(|operation| operation.scheduled_us < duration_us);
            operations
        })
    }

    fn get_overload_rate(&self) -> f64 {
        if self.debtors.contains(&self.options.overload_bank) { self.options.overload_rate } else { 0.0 }
    }

    fn build_chunk(&self, chunk_index: u64) -> Vec<Operation> {
        let seed = Hash::digest_value(
            "meridel-lab/chunk",
            &(self.options.seed, self.debtors[0] as u64, chunk_index),
        );
        let rng = &mut SmallRng::from_seed(seed.0);
        let start_us = chunk_index * CHUNK_US;
        let mut arrivals = Vec::new();
        for (class, rate) in [
            (Class::Batch, self.options.rate * self.share),
            (Class::Read, self.options.read_rate.unwrap_or(0.0) * self.share),
            (Class::Overload, self.get_overload_rate()),
        ] {
            arrivals.extend(draw_arrivals(rate, rng).map(|offset_us| (start_us + offset_us, class)));
        }
        let has_large_batch =
            self.options.large_batch.is_some() && self.debtors.contains(&self.large_batch_bank);
        if has_large_batch && chunk_index % CHUNKS_PER_SECOND == CHUNKS_PER_SECOND / 2 {
            arrivals.push((start_us, Class::LargeBatch));
        }
        arrivals.sort_unstable();
        let build_operation = |(index, (scheduled_us, class))| {
            let batch_id = format!("{:08x}-{chunk_index}-{index}", self.run_id);
            self.build_operation(scheduled_us, class, batch_id, rng)
        };
        arrivals.into_iter().enumerate().map(build_operation).collect()
    }

    fn build_operation(
        &self,
        scheduled_us: u64,
        class: Class,
        batch_id: String,
        rng: &mut SmallRng,
    ) -> Operation {
        let options = &self.options;
        let (bank, transfer_count) = match class {
            Class::Overload => (options.overload_bank, options.transfers_per_batch),
            Class::LargeBatch => (self.large_batch_bank, options.large_batch.unwrap_or(1)),
            Class::Batch | Class::Read => {
                (self.debtors[self.debtor_distribution.sample(rng)], options.transfers_per_batch)
            }
        };
        let (node, call) = if class == Class::Read {
            let node = if options.read_any_node { rng.random_range(0..self.node_count) } else { bank };
            (node, Call::Read(self.draw_currency(rng).code))
        } else {
            let transfers =
                (0..transfer_count).map(|_| self.draw_transfer(bank, scheduled_us, rng)).collect();
            (bank, Call::Submit(self.signer.sign_batch(bank, batch_id, false, transfers)))
        };
        Operation {
            line: 0,
            class,
            scheduled_us,
            first_attempt_us: None,
            bank,
            node: node % self.node_count,
            call,
        }
    }

    fn draw_currency(&self, rng: &mut SmallRng) -> CurrencyDefinition {
        *self.currencies.choose(rng).expect("a valid genesis has a currency")
    }

    fn draw_uetr(&self, scheduled_us: u64, rng: &mut SmallRng) -> Uetr {
        // The set is common to all debtors and gains one UETR each second, so that repeats have every age.
        let is_repeated = rng.random_bool(self.options.repeated_uetr_share);
        let number: u128 =
            if is_repeated { rng.random_range(0..=scheduled_us / 1_000_000).into() } else { rng.random() };
        let mut uetr = (number ^ u128::from(self.run_id) << 96).to_be_bytes();
        // The version and variant bits of a version 4 UUID.
        (uetr[6], uetr[8]) = (uetr[6] & 0x0f | 0x40, uetr[8] & 0x3f | 0x80);
        Uetr(uetr)
    }

    fn draw_transfer(&self, debtor: usize, scheduled_us: u64, rng: &mut SmallRng) -> Transfer {
        let creditor =
            (&self.creditor_distribution).sample_iter(&mut *rng).find(|&creditor| creditor != debtor);
        let currency = self.draw_currency(rng);
        let major_units = self.max_major_units.powf(rng.random());
        Transfer {
            creditor: self.signer.get_bank_id(creditor.expect("the samples never end")),
            currency: currency.code,
            amount: (major_units * 10_f64.powi(currency.exponent.into())) as u64,
            reference: None,
            uetr: Some(self.draw_uetr(scheduled_us, rng)),
        }
    }
}

/// Returns the offsets of Poisson arrivals within one chunk.
fn draw_arrivals(rate: f64, rng: &mut SmallRng) -> impl Iterator<Item = u64> {
    let mut offset_us = 0.0;
    std::iter::from_fn(move || {
        offset_us -= (1.0 - rng.random::<f64>()).ln() * 1e6 / rate;
        (offset_us < CHUNK_US as f64).then_some(offset_us as u64)
    })
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;
    use meridel_types::testing::TestConsortium;

    use super::*;

    #[derive(clap::Parser)]
    struct Arguments {
        #[command(flatten)]
        options: WorkloadOptions,
    }

    fn build_schedule(arguments: &str, banks: std::ops::Range<usize>) -> Vec<Operation> {
        build_workload(arguments, banks).into_schedule(4_000_000, 1 << 20).collect()
    }

    fn build_workload(arguments: &str, banks: std::ops::Range<usize>) -> Workload {
        let consortium = TestConsortium::new(8, 1);
        let options = <Arguments as clap::Parser>::parse_from(arguments.split(' ')).options;
        let keys = banks.map(|bank| (bank, consortium.secrets[bank].payment_key.clone())).collect();
        let signer = BatchSigner::new(&consortium.genesis, keys, 0);
        Workload::new(options, &consortium.genesis, signer).unwrap()
    }

    #[test]
    fn arrivals_are_poisson_and_debtors_are_zipf() {
        let operations = build_schedule("lab --rate 2000", 0..8);
        assert!((7700..8300).contains(&operations.len()), "{}", operations.len());
        let gaps_us = operations.windows(2).map(|pair| pair[1].scheduled_us - pair[0].scheduled_us);
        let above_mean = gaps_us.filter(|gap_us| *gap_us > 500).count() as f64 / operations.len() as f64;
        assert!((above_mean - (-1.0_f64).exp()).abs() < 0.02, "{above_mean}");
        let counts: Vec<_> =
            operations.iter().counts_by(|operation| operation.bank).into_values().sorted().collect();
        assert!((6..10).contains(&(counts[7] / counts[0])), "{counts:?}");
        let batches = operations.iter().map(|operation| match &operation.call {
            Call::Submit(batch) => batch,
            Call::Read(_) => panic!("no read was asked for"),
        });
        assert!(batches.clone().map(|batch| batch.get_id_key()).all_unique());
        assert!(batches.clone().all(|batch| batch.validate().is_ok() && batch.transfers.len() == 10));
        let uetrs: Vec<_> =
            batches.flat_map(|batch| &batch.transfers).map(|transfer| transfer.uetr).collect();
        let repeat_count = uetrs.len() - uetrs.iter().unique().count();
        assert!(
            (uetrs.len() / 2000..uetrs.len() / 500).contains(&repeat_count),
            "{repeat_count} of {}",
            uetrs.len()
        );
    }

    #[test]
    fn a_sole_debtor_has_funds_for_30_million_transfers_in_each_currency() {
        let (workload, mut rng) = (build_workload("lab", 0..1).with_whole_rate(), SmallRng::seed_from_u64(1));
        let total: u64 = (0..10_000).map(|_| workload.draw_transfer(0, 0, &mut rng).amount).sum();
        // No currency of the consortium has more than two decimals, and each has its own account.
        let balance =
            100 * meridel_devnet::DEFAULT_BALANCE_MAJOR_UNITS as u64 * workload.currencies.len() as u64;
        assert!(total * 3_000 < balance, "10,000 transfers move {total} of {balance} minor units");
    }

    #[test]
    fn clients_and_allowance_follow_the_rate_of_the_busiest_bank() {
        // The options, the most clients of a bank, and whether the default allowance suffices for a minute.
        for (arguments, expected_count, is_default_enough) in [
            ("lab", 1, true),
            ("lab --rate 100000 --skew 0", 1, true),
            ("lab --rate 100000", 3, false),
            ("lab --rate 100000 --repeated-uetr-share 0", 3, true),
            ("lab --overload-rate 1000000 --repeated-uetr-share 0", MAX_CLIENT_COUNT, false),
        ] {
            let workload = build_workload(arguments, 0..8);
            assert_eq!(
                workload.list_client_counts(false).into_iter().max(),
                Some(expected_count),
                "{arguments}"
            );
            let daily_bytes = workload.estimate_daily_bytes(60.0);
            assert_eq!(daily_bytes <= meridel_ledger::DEFAULT_DAILY_BYTES, is_default_enough, "{arguments}");
        }
        let workload = build_workload("lab --rate 40000 --skew 0", 0..8);
        assert_eq!(workload.list_client_counts(true).into_iter().max(), Some(2));
    }

    #[test]
    fn disjoint_processes_add_up_to_the_whole_load() {
        let arguments = "lab --rate 500 --read-rate 1000 --overload-rate 250 --large-batch 50";
        let parts = [build_schedule(arguments, 0..3), build_schedule(arguments, 3..8)];
        assert!(parts[0].iter().all(|operation| operation.bank < 3));
        let counts = parts.iter().flatten().counts_by(|operation| operation.class as usize);
        assert_eq!(counts[&(Class::LargeBatch as usize)], 4);
        for (class, expected) in [(Class::Batch, 2000), (Class::Read, 4000), (Class::Overload, 1000)] {
            assert!(counts[&(class as usize)].abs_diff(expected) < expected / 10, "{counts:?}");
        }
    }
}
