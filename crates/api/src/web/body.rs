//! Request and response bodies, which count against the client's memory quota.

use std::{fmt::Display, time::Duration};

use axum::{
    body::{Body, HttpBody},
    extract::{FromRequest, Request},
    http::{Method, StatusCode},
    response::Response,
};
use bytes::Bytes;
use http_body_util::BodyExt;
use meridel_types::{Error, ErrorCode};
use serde::de::DeserializeOwned;
use tokio::time::{Instant, timeout_at};

use super::{ConnectionInfo, HttpError};
use crate::{
    config::MIN_BYTES_PER_SECOND,
    config::extend_transfer_deadline,
    memory::{Reservation, ResponseSlot},
};

/// A response up to this size fits the socket's buffer and is not counted.
const SMALL_RESPONSE_BYTES: u64 = 64 << 10;

/// A complete body of at most `MAX_BYTES`. It counts against the quota until it is dropped.
pub struct LimitedBody<const MAX_BYTES: usize>(pub Bytes);

struct ReservedBytes {
    bytes: Bytes,
    _reservation: Reservation,
    _slot: Option<ResponseSlot>,
}

impl AsRef<[u8]> for ReservedBytes {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl<S: Sync, const MAX_BYTES: usize> FromRequest<S> for LimitedBody<MAX_BYTES> {
    type Rejection = HttpError;

    async fn from_request(request: Request, _state: &S) -> Result<Self, HttpError> {
        let connection = request.extensions().get::<ConnectionInfo>().expect("HttpServer adds the extension");
        let (limits, mut reservation) = (connection.limits, connection.permit.create_reservation());
        let bytes =
            collect_body(request.into_body(), MAX_BYTES, limits.get_transfer_timeout(), &mut reservation)
                .await?;
        Ok(Self(Bytes::from_owner(ReservedBytes { bytes, _reservation: reservation, _slot: None })))
    }
}

async fn collect_body(
    mut body: Body,
    max_bytes: usize,
    timeout: Duration,
    reservation: &mut Reservation,
) -> Result<Bytes, HttpError> {
    let (mut bytes, mut deadline) = (Vec::new(), Instant::now() + timeout);
    loop {
        if body.size_hint().lower().saturating_add(bytes.len() as u64) > max_bytes as u64 {
            return Err(ErrorCode::TooLarge.with(format!("the body exceeds {max_bytes} bytes")).into());
        }
        let frame = timeout_at(deadline, body.frame()).await.map_err(|_| {
            let message = format!("the body was incomplete after {} bytes: it stopped for {} ms, or fell that far behind {MIN_BYTES_PER_SECOND} bytes/s", bytes.len(), timeout.as_millis());
            HttpError { status: StatusCode::REQUEST_TIMEOUT, error: ErrorCode::Timeout.with(message) }
        })?;
        let Some(frame) = frame else { return Ok(bytes.into()) };
        let frame =
            frame.map_err(|error| ErrorCode::Malformed.with(format!("cannot read the body: {error}")))?;
        if let Some(chunk) = frame.data_ref() {
            reservation.try_grow(chunk.len())?;
            bytes.extend_from_slice(chunk);
            deadline = extend_transfer_deadline(deadline, chunk.len(), timeout);
        }
    }
}

/// Parses a JSON document, which may start with the byte-order mark that some editors write.
pub fn parse_json<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Error> {
    let build_error = |error: &dyn Display| ErrorCode::Malformed.with(format!("invalid JSON body: {error}"));
    // One check of the whole text is quicker than the parser's check of each short string.
    let text = str::from_utf8(bytes).map_err(|error| build_error(&error))?;
    serde_json::from_str(text.strip_prefix('\u{feff}').unwrap_or(text)).map_err(|error| build_error(&error))
}

/// Counts a large response until it is sent. Only the response to a `GET` can be refused.
pub(super) async fn reserve_response(
    connection: &ConnectionInfo,
    method: &Method,
    response: Response,
) -> Result<Response, HttpError> {
    let Some(length) = response.body().size_hint().exact().filter(|&length| length > SMALL_RESPONSE_BYTES)
    else {
        return Ok(response);
    };
    let mut reservation = connection.permit.create_reservation();
    let slot = if method == Method::GET {
        reservation.reserve_response(length as usize)?
    } else {
        reservation.grow(length as usize);
        None
    };
    let (parts, body) = response.into_parts();
    let bytes =
        body.collect().await.map_err(|error| ErrorCode::Unavailable.with(error.to_string()))?.to_bytes();
    Ok(Response::from_parts(
        parts,
        Bytes::from_owner(ReservedBytes { bytes, _reservation: reservation, _slot: slot }).into(),
    ))
}
