//! TLS server certificates from PEM files.

use std::{
    sync::{Arc, mpsc},
    thread,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use meridel_tls::{self as tls, ClientAuthentication};
use rustls::{
    ServerConfig,
    pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
    sign::{CertifiedKey, SingleCertAndKey},
};
use x509_parser::certificate::Validity;

use crate::CertificateFiles;

const READ_TIMEOUT: Duration = Duration::from_secs(5);

pub struct ServerCertificate {
    pub config: ServerConfig,
    /// The validity of the leaf certificate. A client may have its own path around an expired issuer in the chain.
    validity: Validity,
}

impl ServerCertificate {
    /// Accepts any dates. Only its owner may be able to read the key file.
    /// It has a timeout, so that a hung volume cannot block the next reload.
    pub fn read(files: &CertificateFiles) -> Result<Self> {
        let ((sender, receiver), thread_files) = (mpsc::channel(), files.clone());
        thread::Builder::new()
            .name("certificate".into())
            .spawn(move || _ = sender.send(Self::read_files(&thread_files)))?;
        receiver.recv_timeout(READ_TIMEOUT).with_context(|| {
            format!(
                "cannot read {} and {} within {READ_TIMEOUT:?}",
                files.chain.display(),
                files.key.display()
            )
        })?
    }

    fn read_files(files: &CertificateFiles) -> Result<Self> {
        let (chain_path, key_path) = (files.chain.display(), files.key.display());
        let chain = CertificateDer::pem_file_iter(&files.chain)
            .and_then(Iterator::collect::<Result<Vec<_>, _>>)
            .with_context(|| format!("cannot read the PEM certificates in {chain_path}"))?;
        let key = PrivateKeyDer::from_pem_slice(meridel_keystore::read_private_file(&files.key)?.as_bytes())
            .with_context(|| format!("cannot read the PEM private key in {key_path}"))?;
        let certified_key = CertifiedKey::from_der(chain, key, &tls::get_provider())
            .with_context(|| format!("{chain_path} holds no certificate for the key in {key_path}"))?;
        let (_, leaf) = x509_parser::parse_x509_certificate(certified_key.end_entity_cert()?)
            .with_context(|| format!("cannot parse the first certificate in {chain_path}"))?;
        let validity = leaf.validity().clone();
        let resolver = Arc::new(SingleCertAndKey::from(certified_key));
        let config = tls::build_server_config_with_resolver(resolver, ClientAuthentication::Optional);
        Ok(Self { config, validity })
    }

    /// Returns the end of the validity, in seconds since 1970.
    pub fn get_expiry_s(&self) -> i64 {
        self.validity.not_after.timestamp()
    }

    pub fn check_validity(&self) -> Result<()> {
        let Validity { not_before, not_after } = self.validity;
        let now = x509_parser::time::ASN1Time::now();
        ensure!(now <= not_after, "the certificate expired on {not_after}");
        ensure!(now >= not_before, "the certificate is not valid before {not_before}");
        Ok(())
    }
}

/// Builds a TLS server from PEM files, and refuses a certificate that is not valid now.
pub fn load_certificate(files: &CertificateFiles) -> Result<ServerConfig> {
    let certificate = ServerCertificate::read(files)?;
    certificate.check_validity().with_context(|| format!("cannot use {}", files.chain.display()))?;
    Ok(certificate.config)
}
