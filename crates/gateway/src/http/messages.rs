//! The files that other banks have delivered to this one.

use std::sync::Arc;

use axum::{
    extract::{Path, State},
    http::{StatusCode, header::CONTENT_TYPE},
    response::{IntoResponse, Response},
};
use meridel_client::{ClientConfig, MessageError};
use meridel_types::ErrorCode;

use super::{HttpResult, build_refusal, convert_client_error};
use crate::Gateway;

pub(super) async fn get_message(
    State(gateway): State<Arc<Gateway>>,
    Path(position): Path<u64>,
) -> HttpResult<Response> {
    let read_message = async {
        // The keys are read for each request, so that a rotation needs no restart.
        let access_keys = ClientConfig::read(&gateway.config.client)?.read_access_keys()?;
        gateway.history.feed_index.get_client().read_message(position, &access_keys).await
    };
    match read_message.await {
        // Another bank has chosen these bytes, so no browser may interpret them.
        Ok(message) => Ok(([(CONTENT_TYPE, "application/octet-stream")], message.file).into_response()),
        Err(MessageError::NotFound(cause)) => Err(ErrorCode::NotFound.with(cause).into()),
        Err(MessageError::Unreadable(cause)) => {
            gateway.monitor.record_unreadable_message(position, &cause);
            Ok(build_refusal(StatusCode::UNPROCESSABLE_ENTITY, "unreadable_message", &cause))
        }
        Err(MessageError::Client(error)) => Err(convert_client_error(error).into()),
    }
}
