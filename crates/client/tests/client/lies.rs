use std::sync::Arc;

use meridel_types::{
    api::{Request, Response},
    testing::{TEST_BALANCE, TestConsortium, derive_secrets, get_euro},
    *,
};

use crate::{
    mock_ledger::MockLedger,
    mock_node::{MockCluster, Reply, expect_invalid_answer, get_bank},
};

fn edit_certificate(receipt: &mut Receipt, edit: impl FnOnce(&mut Certificate)) {
    edit(Arc::make_mut(&mut receipt.certificate));
}

/// Returns a certificate on the same header, signed by keys that are not the voters'.
fn forge_certificate(ledger: &MockLedger, header: Header) -> Arc<Certificate> {
    let secrets: Vec<_> = (0..4).map(|index| derive_secrets(index, 1, SignatureScheme::Ed25519)).collect();
    let voters =
        secrets.iter().map(|secrets| Voter { bank: secrets.bank, key: secrets.voting_key.get_public_key() });
    let membership = Membership::new(ledger.consortium.chain_id, 0, 1, voters.collect()).unwrap();
    TestConsortium { secrets, ..ledger.consortium.clone() }.certify(
        &membership,
        StatementKind::Commit,
        header,
    )
}

type ReceiptLie = fn(&mut MockLedger, &mut Receipt);

#[tokio::test]
async fn false_receipts_are_refused_and_the_next_node_answers() {
    let lies: [(&str, ReceiptLie); 8] = [
        ("not at position", |_, receipt| receipt.position += 1),
        ("not at position", |_, receipt| {
            let EntryBody::Batch { result, .. } = &mut receipt.entry.body else { unreachable!() };
            *result = BatchResult::Executed(vec![Outcome::InsufficientFunds]);
        }),
        ("invalid signature", |ledger, receipt| {
            receipt.certificate = forge_certificate(ledger, receipt.certificate.header);
        }),
        ("expected Commit", |ledger, receipt| {
            let (membership, header) = (ledger.ledger.get_membership(), receipt.certificate.header);
            receipt.certificate = ledger.consortium.certify(membership, StatementKind::Prepare, header);
        }),
        ("the quorum", |_, receipt| {
            edit_certificate(receipt, |certificate| certificate.votes.signers = [0, 1].into_iter().collect());
        }),
        ("has no link", |_, receipt| {
            edit_certificate(receipt, |certificate| certificate.header.epoch = u64::MAX)
        }),
        ("another entry", |ledger, receipt| {
            let other = ledger.consortium.sign_batch(0, "other", &[(1, 100)]);
            *receipt = ledger.submit_item(&Item::Batch(other)).unwrap();
        }),
        ("another entry", |ledger, receipt| {
            let same_id = ledger.consortium.sign_batch(0, "b", &[(1, 101)]);
            *receipt = ledger.submit_item(&Item::Batch(same_id)).unwrap();
        }),
    ];
    for (expected_cause, lie) in lies {
        let cluster = MockCluster::start(4).await;
        cluster.set_lie(0, move |ledger, response| {
            if let Response::Receipt(receipt) = response {
                lie(ledger, receipt);
            }
        });
        let (client, batch) = (cluster.build_client(), cluster.sign_batch("b"));
        let cause = expect_invalid_answer(client.without_failover().submit_batch(&batch).await);
        assert!(cause.contains(expected_cause), "{cause}");
        let receipt = client.submit_batch(&batch).await.unwrap();
        assert_eq!(
            receipt.entry.body,
            EntryBody::Batch { batch, result: BatchResult::Executed(vec![Outcome::Settled]) }
        );
        client.get_verifier().build_receipt_file(receipt).verify(&cluster.consortium.genesis).unwrap();
    }
}

#[tokio::test]
async fn forged_certificate_on_a_cached_header_is_never_returned() {
    let cluster = MockCluster::start(4).await;
    cluster.set_lie(1, |ledger, response| {
        let Response::Receipt(receipt) = response else { unreachable!() };
        receipt.certificate = forge_certificate(ledger, receipt.certificate.header);
    });
    let client = cluster.build_client();
    let honest = client.submit_batch(&cluster.sign_batch("b")).await.unwrap();
    let from_liar = client.with_entry_node(get_bank(1)).without_failover().get_receipt(0).await.unwrap();
    assert!(Arc::ptr_eq(&honest.certificate, &from_liar.certificate));
}

#[tokio::test(flavor = "multi_thread")]
async fn clients_with_one_verifier_share_each_certificate() {
    let cluster = MockCluster::start(4).await;
    cluster.lock_state().ledger.submit_item(&Item::Batch(cluster.sign_batch("b"))).unwrap();
    let options = cluster.build_options();
    let calls: Vec<_> = (0..32)
        .map(|index| {
            meridel_client::Client::new(options.clone()).unwrap().with_entry_node(get_bank(index % 4))
        })
        .map(|client| tokio::spawn(async move { client.get_receipt(0).await.unwrap().certificate }))
        .collect();
    let certificates = futures_util::future::try_join_all(calls).await.unwrap();
    assert!(certificates.iter().all(|certificate| Arc::ptr_eq(certificate, &certificates[0])));
}

#[tokio::test]
async fn lookups_refuse_the_receipt_of_another_entry() {
    let cluster = MockCluster::start(4).await;
    let client = cluster.build_client();
    client.submit_batch(&cluster.sign_batch("b")).await.unwrap();
    let conflict = client.submit_batch(&cluster.consortium.sign_batch(0, "b", &[(2, 5)])).await.unwrap();
    assert!(matches!(conflict.entry.body, EntryBody::Batch { result: BatchResult::Conflict, .. }));
    cluster.set_behavior(0, move |_, _| Reply::Respond(Response::Receipt(conflict.clone())));

    let direct = client.without_failover();
    expect_invalid_answer(direct.get_receipt(0).await);
    expect_invalid_answer(direct.find_receipt(get_bank(0), "b").await);
    expect_invalid_answer(direct.submit_proof(&cluster.consortium.build_proof(3)).await);
    let motion = cluster.consortium.approve_motion(MotionAction::Exclude { bank: get_bank(3) }, 0);
    expect_invalid_answer(direct.submit_motion(&motion).await);
    expect_invalid_answer(direct.get_status().await);
    assert_eq!(client.find_receipt(get_bank(0), "b").await.unwrap().position, 0);
}

#[tokio::test]
async fn replayed_read_is_refused() {
    let cluster = MockCluster::start(4).await;
    let mut first_answer = None;
    cluster.set_behavior(0, move |ledger, request| match request {
        Request::Read(_) => {
            Reply::Respond(first_answer.get_or_insert_with(|| ledger.answer_request(request)).clone())
        }
        _ => Reply::Respond(ledger.answer_request(request)),
    });
    let client = cluster.build_client();
    assert_eq!(client.get_balance(get_bank(0), get_euro()).await.unwrap().balance, TEST_BALANCE);
    client.submit_batch(&cluster.sign_batch("b")).await.unwrap();
    let cause = expect_invalid_answer(client.without_failover().get_balance(get_bank(0), get_euro()).await);
    assert!(cause.contains("nonce"), "{cause}");
    assert_eq!(client.get_balance(get_bank(0), get_euro()).await.unwrap().balance, TEST_BALANCE - 100);
}

#[tokio::test]
async fn false_reads_are_refused() {
    let lies: [fn(&mut MockLedger, &mut ReadProof); 5] = [
        |_, proof| proof.accounts.as_mut().unwrap().0.accounts[0].balance += 1,
        |ledger, proof| proof.accounts = ledger.ledger.prove_accounts(get_bank(1)),
        |_, proof| proof.state.halt = Some(Halt { refusals: Vec::new() }),
        |_, proof| proof.members.as_mut().unwrap()[1].member.addresses.stream = "127.0.0.1:1".into(),
        |ledger, proof| proof.certificate = forge_certificate(ledger, proof.certificate.header),
    ];
    for lie in lies {
        let cluster = MockCluster::start(4).await;
        cluster.set_lie(0, move |ledger, response| {
            let Response::Read(proof) = response else { unreachable!() };
            lie(ledger, proof);
        });
        expect_invalid_answer(
            cluster.build_client().without_failover().read_state(Some(get_bank(0)), true).await,
        );
    }
}

#[tokio::test]
async fn false_queues_are_refused() {
    let lies: [fn(&mut Option<Vec<QueuedTransfer>>); 6] = [
        |_| {},
        |queue| *queue = None,
        |queue| *queue = Some(Vec::new()),
        |queue| _ = queue.as_mut().unwrap().pop(),
        |queue| queue.as_mut().unwrap().reverse(),
        |queue| queue.as_mut().unwrap()[0].outcome = Outcome::Cancelled,
    ];
    for (index, lie) in lies.into_iter().enumerate() {
        let cluster = MockCluster::start(4).await;
        let batch = TestConsortium::new(4, 1).build_batch(
            0,
            "waiting",
            &[(1, 10 * TEST_BALANCE as u64), (2, 10 * TEST_BALANCE as u64)],
        );
        let client = cluster.build_client().without_failover();
        let signed = client.sign_batch(Batch { queue: Some(Priority::Normal), ..batch }).unwrap();
        client.submit_batch(&signed).await.unwrap();
        cluster.set_lie(0, move |_, response| {
            if let Response::Read(proof) = response {
                lie(&mut proof.queue);
            }
        });
        match client.read_queue(get_bank(0)).await {
            result if index == 0 => assert_eq!(result.unwrap().queue.len(), 2),
            result => _ = expect_invalid_answer(result),
        }
    }
}

#[tokio::test]
async fn only_the_refusals_of_enough_current_voters_make_a_cancellation_final() {
    // The first banks are excluded, and a new client takes them for voters. Safety allows n - 2f - 1 liars.
    for (voter_count, admitted_count, excluded_count, refusal_count, expected) in [
        (6, 0, 2, 2, false),
        (4, 2, 2, 2, false),
        (7, 0, 0, 4, false),
        (7, 0, 0, 5, true),
        (8, 0, 4, 6, true),
    ] {
        let cluster = MockCluster::start(voter_count).await;
        for index in voter_count..voter_count + admitted_count {
            let (ledger, secrets) =
                (&mut cluster.lock_state().ledger, derive_secrets(index, 0, SignatureScheme::Ed25519));
            ledger
                .pass_motion(MotionAction::Admit { member: Box::new(testing::build_test_member(&secrets)) });
            ledger.consortium.secrets.push(secrets);
        }
        for index in 0..excluded_count {
            cluster.lock_state().ledger.pass_motion(MotionAction::Exclude { bank: get_bank(index) });
        }
        for index in 0..refusal_count {
            cluster.set_behavior(index, |ledger, request| {
                Reply::Respond(match request {
                    Request::Submit(_) => Response::Error(ErrorCode::Cancelled.with("cancelled")),
                    _ => ledger.answer_request(request),
                })
            });
        }
        let (client, batch) = (cluster.build_client(), cluster.sign_batch("rent"));
        let is_cancelled = client.submit_batch(&batch).await.map_err(|error| error.is_cancelled()).err();
        assert_eq!(
            is_cancelled,
            expected.then_some(true),
            "{:?}",
            (voter_count, excluded_count, refusal_count)
        );
        assert!(!client.without_failover().submit_batch(&batch).await.unwrap_err().is_cancelled());
    }
}
