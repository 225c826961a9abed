//! A stream client's retry, without UETRs, of a batch that was paid with derived ones.

use meridel_api::Command;
use meridel_types::{
    BatchResult, EntryBody, Item, Outcome,
    api::{Request, Response, ServerFrame},
};

use crate::fixture::*;

#[tokio::test]
async fn stream_returns_the_original_receipt_for_a_retry_without_derived_uetrs() {
    let mut api = TestApi::start(|_| {}).await;
    let (retry, certificate) = (api.build_submission(1), api.build_certificate(1));
    let mut paid = api.consortium.build_batch(0, &retry.batch_id, &[(1, 1)]);
    paid.transfers[0].uetr = Some("00000000-0000-8000-8000-000000000000".parse().unwrap());
    let batch = paid.sign(&api.consortium.secrets[0].payment_key);
    let [mut first, mut conflict] = [0, 1].map(|position| build_receipt(&retry, position, &certificate));
    first.entry.body = EntryBody::Batch { batch, result: BatchResult::Executed(vec![Outcome::Settled]) };
    conflict.entry.body = EntryBody::Batch { batch: retry.clone(), result: BatchResult::Conflict };
    let mut stream = api.open_stream().await;
    tokio::spawn(async move {
        let api = &mut api;
        while let Some(Command::Call { request, reply, .. }) = api.commands.recv().await {
            let receipt = if matches!(request, Request::Submit(_)) { &conflict } else { &first };
            reply.send(Response::Receipt(receipt.clone()));
        }
    });
    stream.send_request(0, Request::Submit(Item::Batch(retry))).await;
    loop {
        if let ServerFrame::Receipt { position, .. } = stream.receive_frame().await {
            return assert_eq!(position, 0, "the retry of a settled batch got a conflict");
        }
    }
}
