//! Pays through a bank's gateway.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use http_body_util::{BodyExt, Full};
use hyper::{Request, StatusCode, body::Bytes, header};
use hyper_util::{
    client::legacy::{Client, connect::HttpConnector},
    rt::TokioExecutor,
};
use meridel_devnet::Gateway;
use meridel_types::{Batch, CurrencyDefinition};
use serde::Deserialize;
use tokio::sync::Semaphore;

use super::{MessageFormat, PaymentMessage};

/// Each open request holds a connection. A further one waits, and the wait counts as latency.
const MAX_OPEN_REQUEST_COUNT: usize = 4096;

pub struct GatewayClient {
    gateway: Arc<Gateway>,
    format: MessageFormat,
    http: Client<HttpConnector, Full<Bytes>>,
    open_requests: Semaphore,
}

/// A final report on an ordered batch.
#[derive(Debug, Deserialize)]
pub struct PaymentReport {
    pub position: u64,
    transfers: Vec<TransferReport>,
}

#[derive(Debug, Deserialize)]
struct TransferReport {
    status: String,
}

impl PaymentReport {
    pub fn list_settled_flags(&self) -> impl Iterator<Item = bool> {
        self.transfers.iter().map(|transfer| transfer.status == "settled")
    }
}

impl GatewayClient {
    pub fn new(gateway: Arc<Gateway>, format: MessageFormat) -> Self {
        let mut connector = HttpConnector::new();
        connector.set_nodelay(true);
        let http = Client::builder(TokioExecutor::new()).build(connector);
        Self { gateway, format, http, open_requests: Semaphore::new(MAX_OPEN_REQUEST_COUNT) }
    }

    /// Returns `None` if the gateway refuses the message for its backlog.
    pub async fn send_payment(
        &self,
        batch: &Batch,
        currencies: &[CurrencyDefinition],
    ) -> Result<Option<PaymentReport>> {
        let _permit = self.open_requests.acquire().await?;
        let PaymentMessage { parameters, content_type, body } =
            PaymentMessage::new(self.format, batch, currencies);
        let request =
            Request::post(format!("{}/v1/payments?format=json{parameters}", self.gateway.get_url()))
                .header(header::AUTHORIZATION, format!("Bearer {}", self.gateway.get_token()))
                .header(header::CONTENT_TYPE, content_type)
                .body(body.into())?;
        let response = self.http.request(request).await?;
        let (status, body) = (response.status(), response.into_body().collect().await?.to_bytes());
        if status == StatusCode::TOO_MANY_REQUESTS {
            return Ok(None);
        }
        let describe = || format!("the gateway answered {status}: {:.300}", String::from_utf8_lossy(&body));
        ensure!(status == StatusCode::OK, describe());
        serde_json::from_slice(&body).with_context(describe).map(Some)
    }
}
