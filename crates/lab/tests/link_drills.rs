//! The drills on limited and on delayed links. Their conditions are on wall-clock time, so they have their own test program,
//! and run one at a time instead of beside 30 other clusters, ahead of the machine's other processes.

mod common;
#[path = "common/drill.rs"]
mod drill;

use std::sync::{Mutex, PoisonError};

const NICE_VALUE: i32 = -20;

fn assert_drill_passes(arguments: &str) {
    static DRILL_LOCK: Mutex<()> = Mutex::new(());
    let _guard = DRILL_LOCK.lock().unwrap_or_else(PoisonError::into_inner);
    // Linux keeps the priority for each thread, and its children inherit it. Only root may raise it.
    if let Err(error) = rustix::process::setpriority_process(None, NICE_VALUE) {
        eprintln!("cannot set the nice value {NICE_VALUE}, so other processes can starve the drill: {error}");
    }
    drill::assert_drill_passes(arguments);
}

#[test]
fn limited_links() {
    assert_drill_passes("limited-links --voters 7 --link-mbit-s 10 --rate 400 --duration-s 5");
}

#[test]
fn saturated_links_of_4_mbit_s() {
    assert_drill_passes("saturated-links --voters 7 --link-mbit-s 4 --rate 1000 --duration-s 5");
}

/// The load is more than the links carry even with one copy for each node.
#[test]
fn saturated_links() {
    assert_drill_passes("saturated-links --voters 7 --rate 800 --transfers-per-batch 50 --duration-s 5");
}

#[test]
fn slow_site() {
    assert_drill_passes("slow-site --voters 7 --link-mbit-s 20 --rate 300 --duration-s 4");
}

#[test]
fn remote_minority() {
    assert_drill_passes("remote-minority --voters 4 --rate 700 --duration-s 8");
}

#[test]
fn longer_route() {
    assert_drill_passes("longer-route --voters 5 --rate 1000 --duration-s 16");
}
