//! The options that put a new key in an HSM or under a passphrase.

use std::path::{Path, PathBuf, absolute};

use anyhow::{Context, Result, ensure};
use clap::Args;
use meridel_keystore::{HsmToken, NewPassphrase, Protection, Secret, get_role_name};
use meridel_types::{KeyRole, SignatureScheme};

use crate::keys::parse_role;

#[derive(Args)]
#[command(next_help_heading = "Key protection")]
pub struct ProtectionArguments {
    /// The PKCS#11 library of the HSM
    #[arg(long, value_name = "FILE", requires = "hsm_keys")]
    hsm_module: Option<PathBuf>,
    /// Generate the voting, payment or governance key in the token with this label; repeatable.
    /// A governance key without PIN_FILE asks for the PIN on the terminal
    #[arg(long = "hsm-key", value_name = "ROLE:TOKEN[:PIN_FILE]", requires = "hsm_module", value_parser = parse_hsm_key)]
    hsm_keys: Vec<HsmKeyArgument>,
    /// Encrypt the governance key file, with a passphrase that is asked for on the terminal
    #[arg(long, conflicts_with = "passphrase_file")]
    ask_passphrase: bool,
    /// Encrypt the governance key file, with the passphrase in this private file
    #[arg(long, value_name = "FILE")]
    passphrase_file: Option<PathBuf>,
}

#[derive(Clone)]
struct HsmKeyArgument {
    role: KeyRole,
    token_label: String,
    pin_file: Option<PathBuf>,
}

fn parse_hsm_key(text: &str) -> Result<HsmKeyArgument, String> {
    let mut parts = text.splitn(3, ':');
    let role = parse_role(parts.next().unwrap_or_default())?;
    let token_label =
        parts.next().filter(|label| !label.is_empty()).ok_or("expected ROLE:TOKEN[:PIN_FILE]")?;
    Ok(HsmKeyArgument { role, token_label: token_label.into(), pin_file: parts.next().map(Into::into) })
}

/// Reads `file`, or asks twice on the terminal.
pub fn read_new_passphrase(file: Option<&Path>) -> Result<NewPassphrase> {
    let secret = file.map_or_else(|| Secret::prompt("a new passphrase"), Secret::read)?;
    let passphrase = NewPassphrase::new(secret.clone())?;
    ensure!(file.is_some() || Secret::prompt("it again")? == secret, "the two passphrases differ");
    Ok(passphrase)
}

impl ProtectionArguments {
    /// Returns the protection of each of `roles` that has one. It logs in to every token, so that
    /// a wrong option leaves no key behind in another.
    pub fn build_protections(
        &self,
        roles: &[KeyRole],
        scheme: SignatureScheme,
    ) -> Result<Vec<(KeyRole, Protection)>> {
        let mut protections = Vec::new();
        for HsmKeyArgument { role, token_label, pin_file } in &self.hsm_keys {
            let module = absolute(self.hsm_module.as_ref().context("--hsm-key needs --hsm-module")?)?;
            let token =
                HsmToken::new(module, token_label.clone(), pin_file.as_ref().map(absolute).transpose()?);
            protections.push((*role, Protection::Hsm(token)));
        }
        if self.ask_passphrase || self.passphrase_file.is_some() {
            ensure!(roles.contains(&KeyRole::Governance), "only a governance key can have a passphrase");
            let passphrase = read_new_passphrase(self.passphrase_file.as_deref())?;
            protections.push((KeyRole::Governance, Protection::Passphrase(passphrase)));
        }
        for (role, protection) in &protections {
            let name = get_role_name(*role);
            ensure!(roles.contains(role), "--hsm-key names the role {name}, which differs from --role");
            let option_count = protections.iter().filter(|(other_role, _)| other_role == role).count();
            ensure!(option_count == 1, "{option_count} options protect the {name} key, expected 1");
            protection.check_support(*role, scheme)?;
        }
        for (_, protection) in &mut protections {
            if let Protection::Hsm(token) = protection {
                token.prompt_for_pin()?;
                token.check_login()?;
            }
        }
        Ok(protections)
    }
}
