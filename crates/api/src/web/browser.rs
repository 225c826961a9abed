//! Guards against requests that a foreign web page makes through a user's browser.

use std::net::IpAddr;

use axum::{
    extract::Request,
    http::{HeaderMap, HeaderValue, Method, StatusCode, header, uri::Authority},
    response::Response,
};
use meridel_types::ErrorCode;

use super::{ConnectionInfo, HttpError};

const CONTENT_SECURITY_POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; \
    connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

pub(super) fn refuse_foreign_pages<B>(
    connection: &ConnectionInfo,
    request: &Request<B>,
) -> Result<(), HttpError> {
    let headers = request.headers();
    // After DNS rebinding, a page is same-origin with a plain listener, but names its own host.
    let reason = if !connection.is_tls && !get_text(headers, "host").is_some_and(is_loopback_host) {
        "the Host header must be localhost or a loopback address"
    } else if is_cross_origin(headers) && !is_link_to_root(request) {
        "requests from another origin are refused"
    } else {
        return Ok(());
    };
    Err(HttpError { status: StatusCode::FORBIDDEN, error: ErrorCode::Unauthorized.with(reason) })
}

pub(super) fn add_security_headers(response: &mut Response) {
    response.headers_mut().extend([
        (header::CONTENT_SECURITY_POLICY, HeaderValue::from_static(CONTENT_SECURITY_POLICY)),
        (header::X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff")),
        (header::CACHE_CONTROL, HeaderValue::from_static("no-store")),
    ]);
}

fn get_text<'a>(headers: &'a HeaderMap, name: &str) -> Option<&'a str> {
    headers.get(name).map(|value| value.to_str().unwrap_or_default())
}

fn is_loopback_host(host: &str) -> bool {
    host.parse::<Authority>().is_ok_and(|authority| {
        let name = authority.host().trim_matches(['[', ']']);
        name.eq_ignore_ascii_case("localhost")
            || name.parse().is_ok_and(|address: IpAddr| address.is_loopback())
    })
}

fn is_cross_origin(headers: &HeaderMap) -> bool {
    let is_foreign_origin = |origin: &str| {
        origin.split_once("://").is_none_or(|(_, host)| Some(host) != get_text(headers, "host"))
    };
    get_text(headers, "sec-fetch-site").is_some_and(|site| !matches!(site, "same-origin" | "none"))
        || get_text(headers, "origin").is_some_and(is_foreign_origin)
}

/// Another site may link to the console, whose page holds no data.
fn is_link_to_root<B>(request: &Request<B>) -> bool {
    request.method() == Method::GET && request.uri().path() == "/"
}
