//! The public files: genesis and member files. Both are verified when read and when written.

use std::path::Path;

use meridel_types::{GENESIS_VERSION, Genesis, Member};
use serde::{Deserialize, Serialize};

use crate::{
    KeystoreError, create_public_file,
    files::{format_json, parse_versioned_json, read_public_file},
    replace_public_file,
};

const MEMBER_FILE_VERSION: u8 = 1;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct MemberDocument {
    version: u8,
    member: Member,
}

pub fn read_genesis(path: &Path) -> Result<Genesis, KeystoreError> {
    let genesis: Genesis = parse_versioned_json(path, &read_public_file(path)?, GENESIS_VERSION)?;
    genesis.verify().map_err(|error| KeystoreError::from_reason(path, error))?;
    Ok(genesis)
}

/// Creates the file. Fails if `path` exists.
pub fn write_genesis(path: &Path, genesis: &Genesis) -> Result<(), KeystoreError> {
    genesis.verify().map_err(|error| KeystoreError::from_reason(path, error))?;
    create_public_file(path, &format_json(genesis))
}

pub fn read_member(path: &Path) -> Result<Member, KeystoreError> {
    let document: MemberDocument = parse_versioned_json(path, &read_public_file(path)?, MEMBER_FILE_VERSION)?;
    verify_member(path, &document.member)?;
    Ok(document.member)
}

/// Creates the file. Fails if `path` exists.
pub fn write_member(path: &Path, member: &Member) -> Result<(), KeystoreError> {
    create_public_file(path, &format_member(path, member)?)
}

pub fn replace_member(path: &Path, member: &Member) -> Result<(), KeystoreError> {
    replace_public_file(path, &format_member(path, member)?)
}

fn format_member(path: &Path, member: &Member) -> Result<Vec<u8>, KeystoreError> {
    verify_member(path, member)?;
    Ok(format_json(&MemberDocument { version: MEMBER_FILE_VERSION, member: member.clone() }))
}

fn verify_member(path: &Path, member: &Member) -> Result<(), KeystoreError> {
    member.verify(member.voting_key.key.get_scheme()).map_err(|error| KeystoreError::from_reason(path, error))
}
