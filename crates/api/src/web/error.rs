//! Errors as JSON with a stable code.

use axum::{
    Json,
    extract::Request,
    http::{HeaderValue, Method, StatusCode, Uri, header},
    response::{IntoResponse, Response},
};
use meridel_types::{Error, ErrorCode};
use percent_encoding::percent_decode_str;

/// Messages can quote input, so their length is bounded.
const MAX_MESSAGE_BYTES: usize = 1024;

/// An error response. Its body is `{"code", "message"}`, and its code is a response extension.
#[derive(Debug)]
pub struct HttpError {
    pub status: StatusCode,
    pub error: Error,
}

impl From<Error> for HttpError {
    fn from(error: Error) -> Self {
        let status = match error.code {
            ErrorCode::Malformed | ErrorCode::UnsupportedVersion => StatusCode::BAD_REQUEST,
            ErrorCode::Unauthorized => StatusCode::UNAUTHORIZED,
            ErrorCode::NotFound => StatusCode::NOT_FOUND,
            ErrorCode::TooLarge => StatusCode::PAYLOAD_TOO_LARGE,
            ErrorCode::Overloaded => StatusCode::TOO_MANY_REQUESTS,
            ErrorCode::Unavailable | ErrorCode::Halted => StatusCode::SERVICE_UNAVAILABLE,
            ErrorCode::Timeout => StatusCode::GATEWAY_TIMEOUT,
            _ => StatusCode::UNPROCESSABLE_ENTITY,
        };
        Self { status, error }
    }
}

impl IntoResponse for HttpError {
    fn into_response(mut self) -> Response {
        self.error.message.truncate(self.error.message.floor_char_boundary(MAX_MESSAGE_BYTES));
        let mut response = (self.status, Json(&self.error)).into_response();
        response.extensions_mut().insert(self.error.code);
        let headers = response.headers_mut();
        match self.status {
            StatusCode::UNAUTHORIZED => {
                headers.insert(header::WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
                // A client without credentials must not keep one of the limited connections.
                headers.insert(header::CONNECTION, HeaderValue::from_static("close"));
            }
            StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE => {
                headers.insert(header::RETRY_AFTER, HeaderValue::from_static("1"));
            }
            _ => {}
        }
        response
    }
}

/// The layer of an endpoint without parameters.
pub async fn refuse_query(request: Request) -> Result<Request, HttpError> {
    match request.uri().query() {
        None | Some("") => Ok(request),
        Some(query) => {
            let path = request.uri().path();
            Err(ErrorCode::Malformed.with(format!("{path} takes no parameter, but got {query:?}")).into())
        }
    }
}

/// The router would read each invalid byte as U+FFFD, and so answer for another identifier. The handler of a `POST`
/// decides itself, since it may be the retry of a payment that an earlier release has read so.
pub(super) fn refuse_invalid_query(method: &Method, uri: &Uri) -> Result<(), HttpError> {
    let query = uri.query().filter(|_| method != Method::POST).unwrap_or_default();
    let message = "a query parameter is not percent-encoded UTF-8";
    percent_decode_str(query).decode_utf8().map(drop).map_err(|_| ErrorCode::Malformed.with(message).into())
}

/// Gives the router's own refusals, which are plain text or empty, the form of every other error.
pub(super) async fn convert_error_to_json(method: &Method, uri: &Uri, response: Response) -> Response {
    let (status, content_type) = (response.status(), response.headers().get(header::CONTENT_TYPE));
    if !status.is_client_error()
        || content_type.is_some_and(|value| !value.as_bytes().starts_with(b"text/plain"))
    {
        return response;
    }
    let allowed_methods = response.headers().get(header::ALLOW).cloned();
    let error = match status {
        StatusCode::NOT_FOUND => ErrorCode::NotFound.with(format!("there is no endpoint {}", uri.path())),
        StatusCode::METHOD_NOT_ALLOWED => {
            ErrorCode::Malformed.with(format!("{} does not allow {method}", uri.path()))
        }
        _ => {
            let text = axum::body::to_bytes(response.into_body(), usize::MAX).await.unwrap_or_default();
            ErrorCode::Malformed.with(String::from_utf8_lossy(&text))
        }
    };
    (allowed_methods.map(|methods| [(header::ALLOW, methods)]), HttpError { status, error }).into_response()
}

/// Encodes the response for a connection past the limit.
pub(super) fn encode_refusal(error: Error) -> Vec<u8> {
    let body = serde_json::to_string(&error).expect("an error has only string fields");
    let head = "HTTP/1.1 429 Too Many Requests\r\nconnection: close\r\ncontent-type: application/json";
    format!("{head}\r\ncontent-length: {}\r\n\r\n{body}", body.len()).into_bytes()
}
