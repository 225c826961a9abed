//! TLS 1.3 in which each side is identified by an Ed25519 key alone.
//!
//! A certificate is only a container for the key, so that standard TLS clients can connect: its
//! names, issuer and validity period are ignored. The handshake signature proves possession of the
//! key. Session resumption is disabled, because a resumed handshake has no such signature.

use std::{
    net::{IpAddr, Ipv4Addr},
    sync::{Arc, LazyLock},
};

use meridel_types::{PublicKey, SecretKey};
use rustls::{
    CertificateError, ClientConfig, CommonState, DigitallySignedStruct, DistinguishedName, Error,
    PeerIncompatible, ServerConfig, SignatureScheme,
    client::{
        Resumption,
        danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
    },
    crypto::{CryptoProvider, ring, verify_tls13_signature},
    pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime},
    server::{
        NoServerSessionStorage, ParsedCertificate, ResolvesServerCert,
        danger::{ClientCertVerified, ClientCertVerifier},
    },
    sign::{CertifiedKey, SingleCertAndKey},
    version::TLS13,
};

/// The DER bytes before an Ed25519 seed in PKCS #8, and before a public key in a
/// SubjectPublicKeyInfo (RFC 8410).
const PKCS8_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";
const SPKI_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";

static PROVIDER: LazyLock<Arc<CryptoProvider>> = LazyLock::new(|| {
    let cipher_suites = vec![
        ring::cipher_suite::TLS13_AES_128_GCM_SHA256,
        ring::cipher_suite::TLS13_AES_256_GCM_SHA384,
        ring::cipher_suite::TLS13_CHACHA20_POLY1305_SHA256,
    ];
    // Deprecated only because `ring` has no post-quantum key exchange. See docs/configuration.md.
    #[allow(deprecated)]
    let default_provider = ring::default_provider();
    Arc::new(CryptoProvider { cipher_suites, ..default_provider })
});

pub fn get_provider() -> Arc<CryptoProvider> {
    Arc::clone(&PROVIDER)
}

/// A secret key with a self-signed certificate. Clones are cheap.
#[derive(Clone, Debug)]
pub struct Identity(Arc<CertifiedKey>);

impl Identity {
    pub fn new(secret_key: &SecretKey) -> Self {
        let pkcs8 = PrivatePkcs8KeyDer::from([PKCS8_PREFIX, &secret_key.get_seed()].concat());
        let certificate = rcgen::KeyPair::from_pkcs8_der_and_sign_algo(&pkcs8, &rcgen::PKCS_ED25519)
            .and_then(|key_pair| rcgen::CertificateParams::default().self_signed(&key_pair))
            .expect("every seed is a valid Ed25519 key");
        let certified_key = CertifiedKey::from_der(vec![certificate.into()], pkcs8.into(), &PROVIDER)
            .expect("the certificate was built from the key");
        Self(Arc::new(certified_key))
    }

    fn build_resolver(&self) -> Arc<SingleCertAndKey> {
        Arc::new(SingleCertAndKey::from(Arc::clone(&self.0)))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ClientAuthentication {
    Required,
    Optional,
}

/// Builds a client that accepts only `server_key`, and presents `identity` if the server asks.
pub fn build_client_config(identity: Option<&Identity>, server_key: PublicKey) -> ClientConfig {
    let builder = ClientConfig::builder_with_provider(get_provider())
        .with_protocol_versions(&[&TLS13])
        .expect("the provider has TLS 1.3 cipher suites")
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(PinnedServerVerifier(server_key)));
    let mut config = match identity {
        Some(identity) => builder.with_client_cert_resolver(identity.build_resolver()),
        None => builder.with_no_client_auth(),
    };
    config.resumption = Resumption::disabled();
    config
}

/// Builds a server that accepts any client that proves possession of an Ed25519 key. The caller
/// must authorize the result of [`get_peer_key`] after the handshake.
pub fn build_server_config(identity: &Identity, authentication: ClientAuthentication) -> ServerConfig {
    build_server_config_with_resolver(identity.build_resolver(), authentication)
}

/// Like [`build_server_config`], with another source of the server's certificate.
pub fn build_server_config_with_resolver(
    resolver: Arc<dyn ResolvesServerCert>,
    authentication: ClientAuthentication,
) -> ServerConfig {
    let mut config = ServerConfig::builder_with_provider(get_provider())
        .with_protocol_versions(&[&TLS13])
        .expect("the provider has TLS 1.3 cipher suites")
        .with_client_cert_verifier(Arc::new(ClientKeyVerifier(authentication)))
        .with_cert_resolver(resolver);
    config.session_storage = Arc::new(NoServerSessionStorage {});
    config.send_tls13_tickets = 0;
    config
}

/// Returns the name to pass to a client connection. It is neither sent nor checked.
pub fn get_server_name() -> ServerName<'static> {
    ServerName::from(IpAddr::V4(Ipv4Addr::UNSPECIFIED))
}

/// Returns the key that the other side has proven, or `None` if the handshake is incomplete or the
/// client presented no key.
pub fn get_peer_key(connection: &CommonState) -> Option<PublicKey> {
    if connection.is_handshaking() {
        return None;
    }
    extract_key(connection.peer_certificates()?.first()?).ok()
}

fn extract_key(certificate: &CertificateDer<'_>) -> Result<PublicKey, Error> {
    let key_info = ParsedCertificate::try_from(certificate)?.subject_public_key_info();
    let key = key_info.strip_prefix(SPKI_PREFIX).and_then(|bytes| bytes.try_into().ok());
    key.map(PublicKey).ok_or_else(|| CertificateError::BadEncoding.into())
}

/// Implements the handshake signature methods that both verifier traits declare. A certificate that satisfies
/// `$is_exempt` need not prove its key.
macro_rules! implement_signature_checks {
    ($is_exempt:expr) => {
        fn verify_tls12_signature(
            &self,
            _message: &[u8],
            _certificate: &CertificateDer<'_>,
            _signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            certificate: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            if $is_exempt(self, certificate) {
                return Ok(HandshakeSignatureValid::assertion());
            }
            verify_tls13_signature(
                message,
                certificate,
                signature,
                &PROVIDER.signature_verification_algorithms,
            )
        }
    };
}

#[derive(Debug)]
struct PinnedServerVerifier(PublicKey);

impl ServerCertVerifier for PinnedServerVerifier {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _server_name: &ServerName<'_>,
        _ocsp_response: &[u8],
        _now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let (key, expected_key) = (extract_key(certificate)?, self.0);
        if key != expected_key {
            return Err(Error::General(format!(
                "the server's transport key is {key}, expected {expected_key}"
            )));
        }
        Ok(ServerCertVerified::assertion())
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        vec![SignatureScheme::ED25519]
    }

    implement_signature_checks!(|_, _| false);
}

#[derive(Debug)]
struct ClientKeyVerifier(ClientAuthentication);

impl ClientCertVerifier for ClientKeyVerifier {
    fn client_auth_mandatory(&self) -> bool {
        self.0 == ClientAuthentication::Required
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        certificate: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        // Otherwise a key of another type counts as none.
        if self.client_auth_mandatory() {
            extract_key(certificate)?;
        }
        Ok(ClientCertVerified::assertion())
    }

    /// Firefox lacks Ed25519, and aborts unless it knows a scheme, even if it has no certificate. Few
    /// personal certificates have P-384, so browsers rarely ask their users to choose one.
    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        match self.0 {
            ClientAuthentication::Required => vec![SignatureScheme::ED25519],
            ClientAuthentication::Optional => {
                vec![SignatureScheme::ED25519, SignatureScheme::ECDSA_NISTP384_SHA384]
            }
        }
    }

    // `get_peer_key` yields no key for such a certificate, so its client is anonymous.
    implement_signature_checks!(
        |verifier: &Self, certificate| !verifier.client_auth_mandatory() && extract_key(certificate).is_err()
    );
}

#[cfg(test)]
mod tests {
    use rustls::{ClientConnection, Connection, ServerConnection};

    use super::*;

    fn generate_identity() -> (Identity, PublicKey) {
        let secret_key = SecretKey::generate();
        (Identity::new(&secret_key), secret_key.get_public_key())
    }

    /// Pairs the certificate of `identity` with a key that does not belong to it.
    fn replace_secret_key(identity: &Identity) -> Identity {
        let other_key = Arc::clone(&generate_identity().0.0.key);
        Identity(Arc::new(CertifiedKey::new(identity.0.cert.clone(), other_key)))
    }

    fn transfer_records(sender: &mut Connection, receiver: &mut Connection) -> Result<(), Error> {
        let mut bytes = Vec::new();
        while sender.wants_write() {
            sender.write_tls(&mut bytes).unwrap();
        }
        let mut remaining = &bytes[..];
        while !remaining.is_empty() {
            receiver.read_tls(&mut remaining).unwrap();
            receiver.process_new_packets()?;
        }
        Ok(())
    }

    /// Returns the client's key as the server sees it.
    fn run_handshake(client: ClientConfig, server: ServerConfig) -> Result<Option<PublicKey>, Error> {
        connect_server(client, server).map(|server| get_peer_key(&server))
    }

    /// Returns the server's side of the connection.
    fn connect_server(client: ClientConfig, server: ServerConfig) -> Result<Connection, Error> {
        let mut client = ClientConnection::new(Arc::new(client), get_server_name())?.into();
        let mut server = ServerConnection::new(Arc::new(server))?.into();
        transfer_records(&mut client, &mut server)?;
        transfer_records(&mut server, &mut client)?;
        transfer_records(&mut client, &mut server)?;
        assert!(!client.is_handshaking() && !server.is_handshaking());
        Ok(server)
    }

    #[test]
    fn server_learns_client_key() {
        let ((client, client_key), (server, server_key)) = (generate_identity(), generate_identity());
        let result = run_handshake(
            build_client_config(Some(&client), server_key),
            build_server_config(&server, ClientAuthentication::Required),
        );
        assert_eq!(result, Ok(Some(client_key)));
    }

    #[test]
    fn anonymous_client_is_accepted_only_if_authentication_is_optional() {
        let (server, server_key) = generate_identity();
        let connect =
            |mode| run_handshake(build_client_config(None, server_key), build_server_config(&server, mode));
        assert_eq!(connect(ClientAuthentication::Optional), Ok(None));
        assert_eq!(connect(ClientAuthentication::Required), Err(Error::NoCertificatesPresented));
    }

    /// A client presents its certificate only if the server has named a scheme for it.
    #[test]
    fn optional_authentication_names_a_scheme_of_browsers_whose_key_counts_as_none() {
        let key_pair = rcgen::KeyPair::generate_for(&rcgen::PKCS_ECDSA_P384_SHA384).unwrap();
        let certificate = rcgen::CertificateParams::default().self_signed(&key_pair).unwrap();
        let pkcs8 = PrivatePkcs8KeyDer::from(key_pair.serialize_der());
        let key = CertifiedKey::from_der(vec![certificate.into()], pkcs8.into(), &PROVIDER).unwrap();
        let unparsable_key = CertifiedKey::new(vec![vec![0x30, 0].into()], Arc::clone(&key.key));
        let (identity, server_key) = generate_identity();
        for key in [key, unparsable_key] {
            let config = build_client_config(Some(&Identity(Arc::new(key))), server_key);
            let connect = |mode| connect_server(config.clone(), build_server_config(&identity, mode));
            let server = connect(ClientAuthentication::Optional).unwrap();
            assert!(server.peer_certificates().is_some());
            assert_eq!(get_peer_key(&server), None);
            assert!(connect(ClientAuthentication::Required).is_err());
        }
    }

    #[test]
    fn server_with_other_key_is_refused() {
        let ((_, expected_key), (server, _)) = (generate_identity(), generate_identity());
        let result = run_handshake(
            build_client_config(None, expected_key),
            build_server_config(&server, ClientAuthentication::Optional),
        );
        assert!(result.unwrap_err().to_string().contains(&format!("expected {expected_key}")));
    }

    #[test]
    fn certificate_without_its_secret_key_is_refused_on_both_sides() {
        let ((client, _), (server, server_key)) = (generate_identity(), generate_identity());
        let pairs = [(replace_secret_key(&client), server.clone()), (client, replace_secret_key(&server))];
        for (client, server) in pairs {
            let result = run_handshake(
                build_client_config(Some(&client), server_key),
                build_server_config(&server, ClientAuthentication::Optional),
            );
            assert_eq!(result, Err(CertificateError::BadSignature.into()));
        }
    }
}
