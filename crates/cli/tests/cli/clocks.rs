//! Clocks that disagree, and a time zone whose offset changes.

use meridel_client::{Client, get_unix_ms};
use meridel_devnet::ShiftedClock;
use meridel_types::{Batch, DAY_MS, Date, Transfer, testing::get_euro};

use crate::harness::{Workspace, get_bank, get_config, wait_until};

#[test]
fn evenly_split_clocks_blame_no_half_and_need_no_restore() {
    let workspace = Workspace::new();
    let devnet = workspace.start_cluster(4);
    let behind = ShiftedClock::build(&workspace.get_path("")).unwrap().add_offset(-600);
    for node in &devnet.get_nodes()[2..] {
        node.stop().unwrap();
        node.set_clock(&behind);
        node.start().unwrap();
    }
    let mut report = String::new();
    wait_until(|| {
        report =
            String::from_utf8(workspace.run_command(&format!("doctor {}", get_config(0))).stdout).unwrap();
        report.contains("B001ZZT0 (the clocks have no majority)")
    });
    assert!(!report.contains("count as faulty"), "{report}");
    let mut status = devnet.get_node(0).fetch_status().unwrap();
    status.local.clock_offsets_ms = (0..4).map(get_bank).zip([0, 0, -600_000, -600_000]).collect();
    assert!(status.find_quorum_problem().unwrap().next_step.starts_with("check every voter's clock"));
}

#[test]
fn a_library_signs_the_utc_offset_of_the_time_at_which_a_batch_is_due() {
    let workspace = Workspace::new();
    let _devnet = workspace.create_cluster(4);
    let path = "banks/B001ZZT0/client.toml";
    workspace
        .write_file(path, format!("business_time_zone = 'Europe/Berlin'\n{}", workspace.read_file(path)));
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _guard = runtime.enter();
    let client = Client::from_config_file(&workspace.get_path(path)).unwrap();
    let year = &Date::from_unix_ms(get_unix_ms() + 366 * DAY_MS).to_string()[..4];
    for (month, expected) in [("01", 60), ("07", 120)] {
        let date: Date = format!("{year}-{month}-15").parse().unwrap();
        let transfer =
            Transfer { creditor: get_bank(1), currency: get_euro(), amount: 1, reference: None, uetr: None };
        for not_before_ms in [Some(date.get_start_ms()), None] {
            let batch = Batch {
                not_before_ms,
                expires_at_ms: u64::MAX,
                ..client.build_batch("a", date, false, vec![transfer.clone()])
            };
            assert_eq!(client.sign_batch(batch).unwrap().utc_offset_minutes, Some(expected));
        }
    }
}
