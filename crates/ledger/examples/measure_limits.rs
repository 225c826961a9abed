//! Times blocks on a ledger of 10,000 members, 256 currencies and many motions, on one thread and without signatures.
//!
//! Results: journal/work-of-one-block.md.

use std::{sync::Arc, time::Instant};

use meridel_ledger::{BatchRecords, Execution, Ledger};
use meridel_types::{
    testing::{TEST_TIME_MS, TestConsortium, build_test_member, derive_secrets, get_euro},
    *,
};

fn execute_block(parent: &Ledger, items: &[Item]) -> Ledger {
    let (mut execution, index) = (Execution::new(parent), BatchRecords::default());
    execution.advance_time(TEST_TIME_MS);
    items.iter().for_each(|item| execution.apply_certified_item(item, &index).unwrap().unwrap());
    execution.resolve_queues();
    let ledger = execution.finish().ledger;
    ledger.compute_commitment();
    ledger.open_next_epoch().map_or(ledger, |(next, _)| next)
}

fn report_time<T>(name: &str, run: impl Fn() -> T) {
    let mut times_us = [(); 11].map(|()| {
        let start = Instant::now();
        std::hint::black_box(run());
        start.elapsed().as_micros()
    });
    times_us.sort_unstable();
    println!("{name:<60} {:>8} {:>8} {:>8}", times_us[0], times_us[5], times_us[10]);
}

fn get_bank(index: usize) -> BankId {
    BankId::from_devnet_index(index)
}

fn main() {
    let mut consortium = TestConsortium::new(4, 1);
    let currencies = Vec::from_iter((0..255).map(|index: u8| {
        format!("X{}{}", char::from(b'A' + index / 26), char::from(b'A' + index % 26))
            .parse::<Currency>()
            .unwrap()
    }));
    let genesis = Arc::make_mut(&mut consortium.genesis);
    genesis.currencies.extend(currencies.iter().map(|&code| CurrencyDefinition { code, exponent: 2 }));
    consortium.chain_id = genesis.compute_chain_id();
    let template = consortium.approve_motion(MotionAction::Freeze { bank: get_bank(0) }, 0).motion;
    let mut nonces = 0_u128..;
    let mut build_motion = |action| {
        let nonce = nonces.next().unwrap();
        let (nonce, expires_at_ms) = (Nonce(nonce.to_le_bytes()), TEST_TIME_MS + nonce as u64);
        let motion = Motion { nonce, expires_at_ms, action, ..template.clone() };
        Item::Motion(Box::new(SignedMotion { motion, approvals: Vec::new() }))
    };
    let build_batch = |debtor, batch_id: &str, edit: &dyn Fn(&mut Batch)| {
        let mut batch = Batch { debtor: get_bank(debtor), ..consortium.build_batch(0, batch_id, &[(1, 1)]) };
        edit(&mut batch);
        Item::Batch(SignedBatch::new(batch, Signature([0; 64])))
    };

    let mut actions = Vec::new();
    for index in 4..MAX_MEMBER_COUNT {
        let member = Box::new(build_test_member(&derive_secrets(index, 0, SignatureScheme::Ed25519)));
        actions.push(MotionAction::Register { member });
        actions.push(MotionAction::ChangeAllowance { bank: Some(get_bank(index)), daily_bytes: 1 << 30 });
    }
    for bank in (0..25).map(get_bank) {
        actions.extend(currencies.iter().map(|&currency| MotionAction::ChangeLimit {
            bank,
            currency,
            credit_limit: 0,
        }));
    }
    let funding = MotionAction::Fund { bank: get_bank(0), currency: get_euro(), amount: 1 };
    actions.resize(65_000, funding.clone());
    let ledger = Ledger::new(consortium.genesis.clone()).unwrap();
    let ledger = execute_block(&ledger, &Vec::from_iter(actions.into_iter().map(&mut build_motion)));
    let fill_queue = |batch: &mut Batch| {
        let transfer = Transfer { creditor: get_bank(24), ..batch.transfers[0].clone() };
        batch.transfers =
            currencies.iter().map(|&currency| Transfer { currency, ..transfer.clone() }).collect();
        batch.queue = Some(Priority::Normal);
    };
    let ledger =
        execute_block(&ledger, &Vec::from_iter((0..24).map(|debtor| build_batch(debtor, "q", &fill_queue))));

    let cancel_batches = |number: u128| {
        let date = Date::from_unix_ms(TEST_TIME_MS);
        let build_record = |index: u128| {
            let key = CancellationKey::new(get_bank(0), &(number * 64 + index).to_string(), Hash::ZERO);
            CancelledBatch::from_key(key, date)
        };
        let cancellation = Cancellation { batches: (0..64).map(build_record).collect() };
        let batch =
            Batch::build_cancellation(consortium.chain_id, get_bank(0), date, u64::MAX, cancellation, None);
        Item::Batch(SignedBatch::new(batch, Signature([0; 64])))
    };
    let freezes =
        Vec::from_iter((100..200).map(|index| build_motion(MotionAction::Freeze { bank: get_bank(index) })));
    println!("{:<60} {:>8} {:>8} {:>8}", "Microseconds", "least", "median", "most");
    for (name, items) in [
        ("One payment beside 6,120 accounts with queues", vec![build_batch(0, "a", &|_| ())]),
        ("One bank queues in each currency", vec![build_batch(0, "a", &fill_queue)]),
        ("One funding", vec![build_motion(funding.clone())]),
        ("100 fundings", Vec::from_iter((0..100).map(|_| build_motion(funding.clone())))),
        ("One freeze", freezes[..1].to_vec()),
        ("100 freezes", freezes),
        ("640 cancellations of 64 batches, 1 MB", (0..640).map(cancel_batches).collect()),
    ] {
        report_time(name, || execute_block(&ledger, &items));
    }
    report_time("The decisions of a status", || ledger.list_decision_positions(20));
    println!("A snapshot has {} bytes", encode(&ledger.to_snapshot()).len());
}
