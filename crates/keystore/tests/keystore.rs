use std::{
    fs::{self, Permissions},
    os::unix::fs::PermissionsExt,
    path::Path,
};

use meridel_keystore::*;
use meridel_types::{
    Addresses, BankId, KeyRole, Member, MemberSecrets, SignatureScheme, testing::TestConsortium,
};
use tempfile::TempDir;

const SCHEME: SignatureScheme = SignatureScheme::Ed25519;

fn generate_keys() -> (TempDir, MemberSecrets) {
    let directory = TempDir::new().unwrap();
    let member = generate_member(directory.path()).unwrap();
    let secrets = read_member_secrets(directory.path()).unwrap();
    assert_eq!(secrets.build_member(member.addresses.clone()), member);
    (directory, secrets)
}

fn generate_member(key_directory: &Path) -> Result<Member, KeystoreError> {
    let [peer, stream, http] = [1, 2, 3].map(|port| format!("127.0.0.1:{port}"));
    generate_member_keys(
        key_directory,
        BankId::from_devnet_index(0),
        SCHEME,
        Addresses { peer, stream, http },
        &[],
    )
}

fn replace_text(path: &Path, old_text: &str, new_text: &str) {
    let text = fs::read_to_string(path).unwrap();
    assert!(text.contains(old_text));
    fs::write(path, text.replacen(old_text, new_text, 1)).unwrap();
}

#[track_caller]
fn assert_error<T: std::fmt::Debug>(result: Result<T, KeystoreError>, expected_text: &str) {
    let message = result.unwrap_err().to_string();
    assert!(message.contains(expected_text), "{message:?} does not contain {expected_text:?}");
}

#[test]
fn generated_keys_are_private_and_distinct() {
    let (directory, _) = generate_keys();
    let mut public_keys = std::collections::BTreeSet::new();
    for role in KEY_ROLES {
        let path = get_key_path(directory.path(), role);
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
        assert!(public_keys.insert(KeyFile::read_with_role(&path, role).unwrap().format_public_key()));
    }
    assert_eq!(fs::read_dir(directory.path()).unwrap().count(), KEY_ROLES.len());
}

#[test]
fn existing_key_is_not_overwritten() {
    let (directory, secrets) = generate_keys();
    let path = get_key_path(directory.path(), KeyRole::Payment);
    assert_error(KeyFile::generate(secrets.bank, KeyRole::Payment, SCHEME).write(&path), "already exists");
    let voting_path = get_key_path(directory.path(), KeyRole::Voting);
    fs::remove_file(&voting_path).unwrap();
    assert_error(generate_member(directory.path()), "already exists");
    assert!(!voting_path.exists());
    assert_eq!(
        KeyFile::read_with_role(&path, KeyRole::Payment).unwrap().to_secret_key().get_seed(),
        secrets.payment_key.get_seed()
    );
}

#[test]
fn key_with_group_or_other_permissions_is_refused() {
    let (directory, _) = generate_keys();
    let path = get_key_path(directory.path(), KeyRole::Access);
    for mode in [0o640, 0o604, 0o620, 0o444, 0o460] {
        fs::set_permissions(&path, Permissions::from_mode(mode)).unwrap();
        assert_error(KeyFile::read(&path), "chmod 600");
    }
    fs::set_permissions(&path, Permissions::from_mode(0o440)).unwrap();
    KeyFile::read(&path).unwrap();
}

#[test]
fn wrong_role_bank_seed_or_version_is_refused() {
    let (directory, secrets) = generate_keys();
    let path = get_key_path(directory.path(), KeyRole::Payment);
    assert_error(KeyFile::read_with_role(&path, KeyRole::Access), "role is payment, expected access");
    assert_error(read_node_keys(directory.path(), BankId::from_devnet_index(1)), "belongs to B001ZZT0");
    replace_text(&path, &hex::encode(secrets.payment_key.get_seed()), &"07".repeat(32));
    assert_error(KeyFile::read(&path), "does not match seed");
    replace_text(&path, "\"version\": 1", "\"added\": 0, \"version\": 3");
    assert_error(KeyFile::read(&path), "version is 3, expected 2");
}

#[test]
fn node_reads_all_voting_keys_and_no_payment_or_governance_key() {
    let (directory, secrets) = generate_keys();
    let replacement = KeyFile::generate(secrets.bank, KeyRole::Voting, SCHEME);
    replacement.write(&directory.path().join("voting2.key")).unwrap();
    for role in [KeyRole::Payment, KeyRole::Governance, KeyRole::Access] {
        fs::write(get_key_path(directory.path(), role), "unparsable").unwrap();
    }
    let keys = read_node_keys(directory.path(), secrets.bank).unwrap();
    let public_keys: Vec<_> = keys.voting_keys.iter().map(|key| key.get_public_key()).collect();
    assert_eq!(
        public_keys,
        [secrets.voting_key.get_public_key(), replacement.to_voting_key().get_public_key()]
    );
    assert_eq!(keys.transport_key.get_seed(), secrets.transport_key.get_seed());
}

#[test]
fn token_is_trimmed_and_short_token_is_refused() {
    let directory = TempDir::new().unwrap();
    let path = directory.path().join(OPERATOR_TOKEN_FILE_NAME);
    let token = generate_token(&path).unwrap();
    assert_error(generate_token(&path), "already exists");
    fs::write(&path, format!(" {token}\r\n")).unwrap();
    assert_eq!(read_token(&path).unwrap(), token);
    fs::write(&path, "\n").unwrap();
    assert_error(read_token(&path), "32 to 256");
}

#[test]
fn genesis_and_member_files_are_verified() {
    let directory = TempDir::new().unwrap();
    let genesis = TestConsortium::new(4, 1).genesis;
    let genesis_path = directory.path().join("genesis.json");
    write_genesis(&genesis_path, &genesis).unwrap();
    assert_eq!(read_genesis(&genesis_path).unwrap(), *genesis);
    replace_text(&genesis_path, "\"fault_bound\": 1", "\"fault_bound\": 2");
    assert_error(read_genesis(&genesis_path), "fault_bound 2 needs 7");

    let member_path = directory.path().join("member.json");
    write_member(&member_path, &genesis.members[0]).unwrap();
    assert_eq!(read_member(&member_path).unwrap(), genesis.members[0]);
    replace_text(&member_path, "\"B001ZZT0\"", "\"B002ZZT0\"");
    assert_error(read_member(&member_path), "proof of possession");
}
