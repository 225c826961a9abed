//! A voting key's token records its chains, whatever copy of the key files is used.

use std::fs;

use super::consortium::HsmConsortium;

#[test]
fn key_files_from_before_the_ceremony_do_not_found_the_chain_again() {
    let consortium = HsmConsortium::create(4);
    let workspace = &consortium.workspace;
    fs::create_dir_all(workspace.get_path("copy/keys")).unwrap();
    for name in ["member.json", "keys/voting.key", "keys/transport.key"] {
        fs::copy(workspace.get_path("banks/B001ZZT0").join(name), workspace.get_path("copy").join(name))
            .unwrap();
    }
    let chain_id =
        meridel_keystore::read_genesis(&workspace.get_path("genesis.json")).unwrap().compute_chain_id();
    let initialize = format!("init --directory copy --genesis genesis.json --fingerprint {chain_id}");
    workspace.run_failing(&initialize, "meridel-B001ZZT0-founded in the HSM token");
    fs::rename(&consortium.token_directories[0], workspace.get_path("hidden")).unwrap();
    workspace.run_failing(&initialize, "0 tokens have this label");
}
