use std::{fs, ops::Range, sync::Arc};

use meridel_api::{CertificateFiles, web::load_certificate};
use meridel_types::ErrorCode;
use rustls::pki_types::CertificateDer;
use tempfile::TempDir;

use crate::fixture::*;

const VALID_YEARS: Range<i32> = 2000..2200;

fn create_files() -> (TempDir, CertificateFiles) {
    let directory = tempfile::tempdir().unwrap();
    let [chain, key] = ["chain.pem", "key.pem"].map(|name| directory.path().join(name));
    (directory, CertificateFiles { chain, key })
}

fn write_certificate(files: &CertificateFiles, years: Range<i32>) -> CertificateDer<'static> {
    let mut parameters = rcgen::CertificateParams::new(["node.example".to_owned()]).unwrap();
    [parameters.not_before, parameters.not_after] =
        [years.start, years.end].map(|year| rcgen::date_time_ymd(year, 1, 1));
    let key = rcgen::KeyPair::generate().unwrap();
    let certificate = parameters.self_signed(&key).unwrap();
    fs::write(&files.chain, certificate.pem()).unwrap();
    _ = fs::remove_file(&files.key);
    meridel_keystore::create_private_file(&files.key, key.serialize_pem().as_bytes()).unwrap();
    certificate.der().clone()
}

/// Requests genesis as an ordinary HTTPS client that trusts only `certificate`.
async fn fetch_genesis(
    api: &TestApi,
    certificate: &CertificateDer<'static>,
    token: Option<&str>,
) -> HttpResponse {
    let mut roots = rustls::RootCertStore::empty();
    roots.add(certificate.clone()).unwrap();
    let builder = rustls::ClientConfig::builder_with_provider(meridel_tls::get_provider());
    let config = builder
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_root_certificates(roots)
        .with_no_client_auth();
    let connector = tokio_rustls::TlsConnector::from(Arc::new(config));
    let connection = connector.connect("node.example".try_into().unwrap(), api.open_http().await);
    let mut socket: Socket = Box::new(connection.await.unwrap());
    let authorization = token.map(|token| format!("authorization: Bearer {token}"));
    let headers: Vec<_> = ["host: node.example"].into_iter().chain(authorization.as_deref()).collect();
    exchange_http(&mut socket, "GET /v1/genesis", &headers, b"").await
}

#[tokio::test]
async fn pem_certificate_passes_standard_verification_and_still_needs_credentials() {
    let (_directory, files) = create_files();
    let certificate = write_certificate(&files, VALID_YEARS);
    let api = TestApi::start(|config| config.http_certificate = Some(files)).await;
    assert_eq!(fetch_genesis(&api, &certificate, Some(&api.client_token)).await.status, 200);
    assert_eq!(fetch_genesis(&api, &certificate, None).await.to_error(), (401, ErrorCode::Unauthorized));
}

#[tokio::test]
async fn failed_reload_keeps_the_certificate_and_still_replaces_tokens() {
    let (_directory, files) = create_files();
    let certificate = write_certificate(&files, VALID_YEARS);
    let mut api = TestApi::start(|config| config.http_certificate = Some(files.clone())).await;
    let cases: [(fn(&CertificateFiles), _); 4] = [
        (|files| _ = write_certificate(files, 2000..2001), "expired on Jan  1 00:00:00 2001"),
        (|files| _ = write_certificate(files, 2199..2200), "not valid before Jan  1 00:00:00 2199"),
        (|files| fs::write(&files.chain, "").unwrap(), "holds no certificate"),
        (|files| fs::remove_file(&files.key).unwrap(), "key.pem"),
    ];
    let mut token = api.client_token.clone();
    for (damage_files, expected_cause) in cases {
        damage_files(&files);
        assert!(format!("{:#}", load_certificate(&files).unwrap_err()).contains(expected_cause));
        fs::remove_file(&api.config.client_tokens[0]).unwrap();
        let new_token = meridel_keystore::generate_token(&api.config.client_tokens[0]).unwrap();
        let failures = api.handle.reloader.reload_credentials(Ok(api.config.clone()));
        assert!(
            matches!(&failures[..], [error] if format!("{error:#}").contains(expected_cause)),
            "{failures:?}"
        );
        assert_eq!(fetch_genesis(&api, &certificate, Some(&token)).await.status, 401);
        assert_eq!(fetch_genesis(&api, &certificate, Some(&new_token)).await.status, 200);
        token = new_token;
    }
    let renewed = write_certificate(&files, VALID_YEARS);
    assert!(api.handle.reloader.reload_credentials(Ok(api.config.clone())).is_empty());
    assert_eq!(fetch_genesis(&api, &renewed, Some(&token)).await.status, 200);
}

#[tokio::test]
async fn node_starts_with_an_expired_certificate_and_accepts_its_renewal() {
    let (_directory, files) = create_files();
    write_certificate(&files, 2000..2001);
    let mut api = TestApi::start(|config| config.http_certificate = Some(files.clone())).await;
    let renewed = write_certificate(&files, VALID_YEARS);
    assert!(api.handle.reloader.reload_credentials(Ok(api.config.clone())).is_empty());
    assert_eq!(fetch_genesis(&api, &renewed, Some(&api.client_token)).await.status, 200);
}
