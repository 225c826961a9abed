//! Every drill, on a few voters under a light load.

mod common;
#[path = "common/drill.rs"]
mod drill;

fn run_drill(name: &str, options: &str) {
    let name = name.replace('_', "-");
    let duration_s = if name == "flaky-links" { 6.0 } else { 0.5 };
    drill::assert_drill_passes(&format!("{name} --rate 100 --duration-s {duration_s} {options}"));
}

const STORM: &str = "--voters 7 --in-flight 5 --link-delay-ms 30 --storm-window-s 120";

macro_rules! define_tests {
    ($($name:ident: $options:expr,)*) => {$(
        #[test]
        fn $name() {
            run_drill(stringify!($name), $options);
        }
    )*};
}

define_tests! {
    kill_leader: "--voters 4",
    freeze_leader: "--voters 4",
    paused_voter: "--voters 4 --sites 4",
    slow_node: "--voters 4 --sites 4",
    lagging_node: "--voters 4 --sites 4",
    kill_voters: "--voters 4",
    kill_leaders: "--voters 7 --fault-bound 2",
    kill_all: "--voters 4",
    lose_quorum: "--voters 4",
    old_disk: "--voters 4",
    empty_disk: "--voters 4",
    partition: "--voters 4",
    lagging_quorum: "--voters 8 --fault-bound 2",
    rolling_restart: "--voters 4",
    storm_proofs: STORM,
    storm_mixed: STORM,
    storm_silent: STORM,
    flaky_links: "--voters 4 --setting vote_routing=all",
    floor_admit: "--voters 5",
    floor_readmit: "--voters 4",
    churn: "--voters 6 --epochs 6 --signature-scheme bls12381",
    accused_leader: "--voters 5",
    censored_proof: "--voters 5",
    censoring_leader: "--voters 4",
    slow_leader: "--voters 4",
    equivocating_leader: "--voters 5",
    forking_leader: "--voters 5",
    double_voter: "--voters 5",
    flag_forger: "--voters 4",
    vote_withholder: "--voters 4",
    relay_dropper: "--voters 7",
    lying_server: "--voters 4",
    extreme_values: "--voters 5",
}
