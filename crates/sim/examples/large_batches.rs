//! Times large batches beside a load of small ones, in simulated time. The arguments are a part of the cases' names,
//! and the number of seeds.
//! See journal/large-batch-trees.md.

use meridel_sim::{Cluster, LoadOptions, MILLISECOND_US, NodeIndex, OperationId, SECOND_US, Violation};
use meridel_types::{MAX_AMOUNT, MAX_REFERENCE_BYTES, Transfer, Uetr, api::Response};

const STEP_US: u64 = 50 * MILLISECOND_US;
const MAX_DURATION_US: u64 = 120 * SECOND_US;
const FAULTY_NODES: [NodeIndex; 7] = [8, 11, 14, 17, 20, 23, 26];

#[derive(Clone, Copy, Default)]
struct Case {
    voter_count: usize,
    link_mbit_s: u64,
    /// About 182 bytes each.
    transfer_count: usize,
    /// Each bank submits `batch_count` batches, each once its previous one has a receipt.
    bank_count: usize,
    batch_count: usize,
    /// The further nodes that get each batch after 0.5 s, as from a client that hedges.
    copy_count: usize,
    /// The links of `FAULTY_NODES`, where 0 pauses them.
    faulty_mbit_s: Option<u64>,
}

fn list_cases() -> Vec<(&'static str, Case)> {
    let slow = Case {
        voter_count: 31,
        link_mbit_s: 10,
        transfer_count: 10_000,
        bank_count: 1,
        batch_count: 1,
        ..Case::default()
    };
    let fast = Case { link_mbit_s: 1_000, batch_count: 5, ..slow };
    vec![
        ("10 Mbit/s", slow),
        ("10 Mbit/s, 4 banks", Case { bank_count: 4, ..slow }),
        ("10 Mbit/s, 3 copies", Case { copy_count: 3, ..slow }),
        ("10 Mbit/s, 7 paused", Case { faulty_mbit_s: Some(0), ..slow }),
        ("10 Mbit/s, 70 kB", Case { transfer_count: 380, batch_count: 5, ..slow }),
        ("2 Mbit/s, 7 voters, 4 banks", Case { voter_count: 7, link_mbit_s: 2, bank_count: 4, ..slow }),
        ("100 Mbit/s", Case { link_mbit_s: 100, batch_count: 3, ..slow }),
        ("100 Mbit/s, 7 slow", Case { link_mbit_s: 100, batch_count: 3, faulty_mbit_s: Some(3), ..slow }),
        ("1 Gbit/s", fast),
        ("1 Gbit/s, 7 paused", Case { faulty_mbit_s: Some(0), ..fast }),
        ("1 Gbit/s, 8 banks", Case { bank_count: 8, batch_count: 3, ..fast }),
        ("1 Gbit/s, 70 kB", Case { transfer_count: 380, batch_count: 20, ..fast }),
        ("1 Gbit/s, 300 kB", Case { transfer_count: 1_600, batch_count: 20, ..fast }),
        ("1 Gbit/s, 4 voters", Case { voter_count: 4, ..fast }),
    ]
}

fn submit_large_batch(
    cluster: &mut Cluster,
    case: &Case,
    node: NodeIndex,
    index: usize,
) -> (OperationId, meridel_types::Item) {
    let mut batch = cluster.build_batch(node, &format!("large{index}"), MAX_AMOUNT);
    let (template, reference) = (batch.transfers.remove(0), Some("p".repeat(MAX_REFERENCE_BYTES)));
    batch.transfers = Vec::from_iter((0..case.transfer_count).map(|row| {
        let uetr = Some(Uetr(((node as u128) << 96 | (index as u128) << 64 | row as u128).to_le_bytes()));
        Transfer { reference: reference.clone(), uetr, ..template.clone() }
    }));
    let item = cluster.sign_batch(batch);
    (cluster.submit_item(node, item.clone()), item)
}

fn run_case(case: &Case, seed: u64) -> Result<String, Violation> {
    let (voter_count, link_mbit_s) = (case.voter_count, Some(case.link_mbit_s));
    let mut options = LoadOptions { voter_count, link_mbit_s, seed, ..LoadOptions::default() };
    if let Some(slow_link_mbit_s) = case.faulty_mbit_s.filter(|mbit_s| *mbit_s > 0) {
        options = LoadOptions { slow_nodes: FAULTY_NODES.to_vec(), slow_link_mbit_s, ..options };
    }
    let mut cluster = options.build_cluster();
    cluster.start_and_warm_up()?;
    FAULTY_NODES.iter().filter(|_| case.faulty_mbit_s == Some(0)).for_each(|&node| cluster.pause_node(node));
    let senders = Vec::from_iter(
        (0..voter_count).filter(|node| case.faulty_mbit_s.is_none() || !FAULTY_NODES.contains(node)),
    );
    let (mut large, mut small) = (vec![Vec::new(); case.bank_count], Vec::new());
    let mut copies = Vec::new();
    for step in 0..MAX_DURATION_US / STEP_US {
        let mut is_open = false;
        for (node, operations) in large.iter_mut().enumerate() {
            if operations.last().is_none_or(|last| cluster.find_response(*last).is_some()) {
                if operations.len() == case.batch_count {
                    continue;
                }
                // The id changes the batch's tree.
                let (operation, item) =
                    submit_large_batch(&mut cluster, case, node, 100 * seed as usize + operations.len());
                operations.push(operation);
                copies.extend((1..=case.copy_count).map(|offset| (step + 10, node + offset, item.clone())));
            }
            is_open = true;
        }
        if !is_open {
            break;
        }
        for (_, node, item) in copies.extract_if(.., |(due_step, ..)| *due_step == step) {
            cluster.submit_item(node, item);
        }
        small.push(cluster.submit_load_batch(senders[step as usize % senders.len()], 10));
        cluster.run_for(STEP_US)?;
    }
    cluster.run_for(SECOND_US)?;
    let describe_waits = |operations: &[OperationId]| {
        let mut waits_ms =
            Vec::from_iter(operations.iter().map(|id| cluster.get_wait_us(*id) / MILLISECOND_US));
        waits_ms.sort_unstable();
        let has_receipt =
            |id: &&OperationId| matches!(cluster.find_response(**id), Some(Response::Receipt(_)));
        let missing_count = operations.len() - operations.iter().filter(has_receipt).count();
        format!(
            "{} / {} ms, {missing_count} missing",
            waits_ms[waits_ms.len() / 2],
            waits_ms[waits_ms.len() - 1]
        )
    };
    let statuses = cluster.list_correct_statuses();
    let [pull_count, replaced_count] = ["range_pulls", "replaced_chunk_sources"]
        .map(|name| statuses.iter().filter_map(|status| status.counters.get(name)).sum::<u64>());
    Ok(format!(
        "large {}; small {}; view {}, {pull_count} pulls, {replaced_count} replaced sources",
        describe_waits(&large.concat()),
        describe_waits(&small),
        statuses[0].view
    ))
}

fn main() -> Result<(), Violation> {
    let filter = std::env::args().nth(1).unwrap_or_default();
    let seed_count =
        std::env::args().nth(2).map_or(3, |count| count.parse().expect("the seed count is a number"));
    println!("Median and longest wait for a receipt");
    for (name, case) in list_cases().into_iter().filter(|(name, _)| format!("{name}:").contains(&filter)) {
        for seed in 0..seed_count {
            println!("{name}: {}", run_case(&case, seed)?);
        }
    }
    Ok(())
}
