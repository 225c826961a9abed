//! The runbook for a second site, with each site's voting key in a token of its own.

use std::fs;

use super::consortium::{HsmConsortium, SOFTHSM_MODULE, create_token};
use crate::{
    failover::{STANDBY, STANDBY_DOCTOR, approve_failover, prepare_site, start_node},
    harness::Workspace,
};

#[test]
fn standby_votes_with_its_own_token_while_the_old_node_runs() {
    let (mut consortium, port_workspace) = (HsmConsortium::create(4), Workspace::new());
    let port_owner = port_workspace.create_cluster(4);
    consortium.start_all();
    (0..4).for_each(|index| _ = consortium.wait_for_state(index, "voting"));
    let workspace = &consortium.workspace;
    create_token(workspace, "standby");
    let options = format!("--hsm-module {SOFTHSM_MODULE} --hsm-key voting:standby:pin");
    prepare_site(workspace, STANDBY, port_owner.get_node(0), &options);
    fs::create_dir(workspace.get_path(&format!("{STANDBY}/data"))).unwrap();

    // A replicated HSM lets both sites sign with one key.
    let (doctor, copy) =
        (format!("{STANDBY_DOCTOR} --standby"), workspace.get_path(&format!("{STANDBY}/keys/voting-2.key")));
    fs::copy(workspace.get_path("banks/B001ZZT0/keys/voting.key"), &copy).unwrap();
    assert!(workspace.run_failing(&doctor, "1 of ").json.to_string().contains("the voting key in force"));
    fs::remove_file(copy).unwrap();
    workspace.run_json(&doctor);

    workspace.run_json(&approve_failover(workspace, STANDBY));
    let _standby = start_node(workspace, STANDBY);
    workspace.run_json(&format!("node-status --config {STANDBY}/client.toml --wait --timeout-s 120"));
    // Each commit now needs a signature of the standby's token.
    consortium.kill_node(3);
    consortium.workspace.settle_payment(0, "after-the-failover");
    assert_eq!(consortium.workspace.get_status()["voter_count"], 4);
    consortium.stop_node(0);
}
