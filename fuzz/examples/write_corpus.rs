//! Writes valid inputs into corpus/, from which the fuzzer starts.

use std::sync::Arc;

use borsh::BorshSerialize;
use meridel_fuzz::{LEDGERS, build_query, common::TestLedger};
use meridel_replica::{
    Acknowledgments, Cut, LaneData, LaneId, LaneRange, Message, Proposal, PullRequest, PullResponse,
    SizeClass, Status, VoteRouting, Work,
};
use meridel_types::{api::*, *};
use serde::Serialize;

const PACS_009: &str = r#"<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.009.001.08"><FICdtTrf>
<GrpHdr><MsgId>m-1</MsgId><CreDtTm>2027-01-08T09:00:00Z</CreDtTm><NbOfTxs>1</NbOfTxs>
<SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr><CdtTrfTxInf>
<PmtId><EndToEndId>e-1</EndToEndId><UETR>8a562c67-ca16-48ba-b074-65581be6f011</UETR></PmtId>
<IntrBkSttlmAmt Ccy="EUR">1250.00</IntrBkSttlmAmt><IntrBkSttlmDt>2027-01-08</IntrBkSttlmDt>
<InstgAgt><FinInstnId><BICFI>B001ZZT0</BICFI></FinInstnId></InstgAgt>
<InstdAgt><FinInstnId><BICFI>B002ZZT0XXX</BICFI></FinInstnId></InstdAgt>
<Dbtr><FinInstnId><BICFI>B001ZZT0</BICFI></FinInstnId></Dbtr>
<Cdtr><FinInstnId><BICFI>B002ZZT0</BICFI></FinInstnId></Cdtr></CdtTrfTxInf></FICdtTrf></Document>"#;

fn write_input(target: &str, bytes: impl AsRef<[u8]>) {
    let directory = format!("{}/corpus/{target}", env!("CARGO_MANIFEST_DIR"));
    std::fs::create_dir_all(&directory).unwrap();
    std::fs::write(format!("{directory}/{}", Hash::digest_parts(&[bytes.as_ref()])), bytes).unwrap();
}

fn write_value(value: &(impl BorshSerialize + Serialize)) {
    write_input("binary", encode(value));
    write_input("verifiers", encode(value));
    write_input("json", serde_json::to_vec(value).unwrap());
}

fn write_lane_messages(ledger: &TestLedger) {
    let (batch, header) =
        (ledger.consortium.sign_batch(0, "b-1", &[(1, 5)]), ledger.epochs[0].certificate.header);
    let (epoch, height, hash, class, bytes) =
        (header.epoch, header.height, header.compute_hash(), SizeClass::Small, encode(&batch));
    let range = LaneRange {
        lane: LaneId { owner: 1, class },
        start: 1 << 30,
        length: bytes.len() as u64,
        checksum: 7,
    };
    let signature = ledger.consortium.build_proof(2).first.signature;
    let proposal = Proposal {
        header,
        signature,
        routing: VoteRouting::All,
        justification: None,
        payload: Payload::default(),
    };
    let messages = [
        Message::Cut(Arc::new(Cut { proposal, ranges: vec![range], credit_bytes: 8 << 10 })),
        Message::Status(Box::new(Status {
            sent_us: 1 << 40,
            lanes: Some(Default::default()),
            ..Status::default()
        })),
        Message::LaneData(Arc::new(LaneData {
            epoch,
            class,
            start: range.start,
            prefix_hash: Some(hash),
            bytes,
        })),
        Message::Acknowledgments(Arc::new(Acknowledgments { epoch, salt: [1; 16], ranges: vec![range] })),
        Message::Handoff { epoch, batches: vec![batch.clone()] },
        Message::PullRequest(Box::new(PullRequest { height, hash, ranges: vec![range] })),
        Message::PullResponse(Arc::new(PullResponse { height, hash, ranges: vec![(range, vec![batch])] })),
    ];
    messages.iter().for_each(|message| write_input("message", encode(message)));
}

fn write_ledger(ledger: &TestLedger) {
    let mut responses = vec![
        Response::History(ledger.build_page(5, 7)),
        Response::Read(Box::new(ledger.build_read(&build_query(), 2, None))),
        Response::EpochLinks(ledger.links.clone()),
    ];
    for (position, entry) in std::iter::zip(0.., &ledger.entries) {
        responses.push(Response::Receipt(ledger.build_receipt_file(position).receipt));
        let Some(item) = entry.to_item() else { continue };
        write_value(&Request::Submit(item.clone()));
        write_value(&ClientFrame::Request { id: 1, request: Request::Submit(item.clone()) });
        write_input(
            "message",
            encode(&Message::Forward { work: vec![Work::Item(item)], is_overdue: false }),
        );
    }
    for response in responses {
        write_value(&response);
        write_value(&ServerFrame::Response { id: 1, response });
    }
    write_value(&ledger.consortium.genesis);
    write_value(&ledger.build_receipt_file(9));
    write_value(&ledger.epochs[1].membership.build_checkpoint());
    write_value(&ledger.consortium.build_proof(2));
    write_value(&ledger.consortium.sign_batch(0, "b-1", &[(1, 5)]));
    write_input("message", encode(&Message::Certificate(ledger.epochs[0].certificate.clone())));
}

fn main() {
    LEDGERS.iter().for_each(write_ledger);
    LEDGERS.iter().for_each(write_lane_messages);
    let vectors: serde_json::Value =
        serde_json::from_str(include_str!("../../vectors/signatures.json")).unwrap();
    for case in vectors["verification"].as_array().unwrap() {
        let fields =
            serde_json::json!([case["key"]["ed25519"], case["digest"], case["signature"]["ed25519"]]);
        if let Ok(input) = serde_json::from_value::<(PublicKey, Hash, Signature)>(fields) {
            write_input("signatures", encode(&input));
        }
    }
    write_input("payment_file", "creditor,currency,amount,reference\nB002ZZT0,EUR,1250.00,INV-1\n");
    write_input(
        "payment_file",
        "\u{feff}Title\r\nCreditor;Currency;Amount;Date;Batch_Id\r\nb002zzt0;eur;\"1.250,5\";2027-01-08;b\r\n",
    );
    write_input("payment_file", PACS_009);
    write_input(
        "payment_file",
        PACS_009.replace("pacs.009", "pacs.008").replace("FICdtTrf", "FIToFICstmrCdtTrf"),
    );
}
