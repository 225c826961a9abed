//! SoftHSM truncates a token's file at each login, and a failed rewrite must not destroy the token.

use std::{fs, os::unix::process::ExitStatusExt, process::Command};

use super::consortium::{PIN, build_faulty_module, create_token, create_workspace};
use crate::output_failures::build_limited_command;

#[test]
fn full_disk_or_kill_at_a_login_destroys_no_token() {
    let workspace = create_workspace();
    let _devnet = workspace.create_cluster(4);
    let token_directory = create_token(&workspace, "token");
    build_faulty_module(&workspace);
    workspace.run_text(
        "keys rotate --bank B001ZZT0 --role governance --genesis genesis.json --key-output hsm.key \
         --public-output hsm.json --hsm-module faulty.so --hsm-key governance:token:pin",
    );
    let motion = workspace.prepare_motion("fund B001ZZT0 EUR 1.00", 0);
    let approve =
        |name: &str| format!("motion approve {motion} --genesis genesis.json --key hsm.key --output {name}");
    let get_token_size = || token_directory.join("token.object").metadata().unwrap().len();
    let count_files = || fs::read_dir(&token_directory).unwrap().count();
    let (expected_size, expected_count) = (get_token_size(), count_files());

    let output = build_limited_command(&workspace, &approve("refused"), 0).output().unwrap();
    assert!(
        String::from_utf8_lossy(&output.stderr).contains("a login could destroy the token"),
        "{output:?}"
    );
    assert_eq!((get_token_size(), count_files()), (expected_size, expected_count));

    workspace.write_file("fault", "full");
    let output = workspace.run_command(&approve("full"));
    assert!(String::from_utf8_lossy(&output.stderr).contains("which a login had left empty"), "{output:?}");
    assert_eq!((get_token_size(), count_files()), (expected_size, expected_count));

    workspace.write_file("fault", "kill");
    let status = workspace.run_command(&approve("killed")).status;
    assert_eq!((status.signal(), get_token_size()), (Some(9), 0));

    workspace.write_file("fault", "");
    workspace.run_text(&approve("approval"));
    assert_eq!((get_token_size(), count_files()), (expected_size, expected_count));
}

#[test]
#[should_panic(expected = "the token is empty")]
fn known_issue_the_login_of_another_program_empties_a_softhsm_token() {
    let workspace = create_workspace();
    let token_directory = create_token(&workspace, "token");
    workspace.write_file("secret", [0; 32]);
    let script = format!(
        "trap '' XFSZ; ulimit -f 0; softhsm2-util --import secret --aes --token token --label a --id 01 --pin {PIN}"
    );
    let mut command = Command::new("sh");
    command.args(["-c", &script]).current_dir(workspace.get_path("")).env("SOFTHSM2_CONF", "softhsm2.conf");
    command.output().unwrap();
    assert!(token_directory.join("token.object").metadata().unwrap().len() > 0, "the token is empty");
}
