use std::sync::Arc;

use meridel_types::{
    testing::{TestConsortium, derive_secrets},
    *,
};

use crate::common::{SCHEMES, TestLedger};

const LINK_COUNT: usize = 150;

/// Returns links that each replace a key, and the membership of every epoch.
fn build_chain(scheme: SignatureScheme) -> (Arc<Genesis>, Vec<EpochLink>, Vec<Membership>) {
    let mut consortium = TestConsortium::with_scheme(4, 1, scheme);
    let mut header = TestLedger::new(scheme).epochs[0].certificate.header;
    let (mut links, mut memberships) = (Vec::new(), vec![consortium.genesis.build_membership().unwrap()]);
    for epoch in 0..LINK_COUNT {
        let secrets = derive_secrets(epoch % 4, epoch as u64 + 1, scheme);
        let delta = MembershipDelta {
            removed: vec![0],
            added: vec![Voter { bank: secrets.bank, key: secrets.voting_key.get_public_key() }],
        };
        let next = memberships[epoch].apply_delta(&delta).unwrap();
        (header.epoch, header.ledger.next_membership) = (epoch as u64, Some(next.get_hash()));
        links.push(EpochLink {
            certificate: consortium.certify(&memberships[epoch], StatementKind::Commit, header),
            delta,
        });
        memberships.push(next);
        consortium.secrets[epoch % 4] = secrets;
    }
    (consortium.genesis, links, memberships)
}

#[test]
fn a_chain_yields_every_membership_from_genesis_or_from_a_checkpoint() {
    for scheme in SCHEMES {
        let (genesis, links, memberships) = build_chain(scheme);
        let (checkpoint, trusted_hash) = (memberships[37].build_checkpoint(), memberships[37].get_hash());
        for mut chain in [
            EpochChain::new(&genesis).unwrap(),
            EpochChain::from_checkpoint(&checkpoint, trusted_hash).unwrap(),
        ] {
            let first_epoch = chain.get_first_epoch() as usize;
            chain.extend(&links[first_epoch..]).unwrap();
            assert_eq!(chain.get_links(), &links[first_epoch..]);
            for epoch in 0..LINK_COUNT + 2 {
                let expected =
                    memberships.get(epoch).filter(|_| epoch >= first_epoch).map(Membership::get_hash);
                let actual = chain.get_membership(epoch as u64).map(|membership| membership.get_hash());
                assert_eq!(actual.map_err(|error| error.code), expected.ok_or(ErrorCode::UnknownEpoch));
            }
        }
        assert!(
            EpochChain::from_checkpoint(&EpochCheckpoint { fault_bound: 0, ..checkpoint }, trusted_hash)
                .is_err()
        );
    }
}

#[test]
fn a_chain_keeps_exactly_the_links_before_the_first_invalid_one() {
    for scheme in SCHEMES {
        let (genesis, valid_links, _) = build_chain(scheme);
        for (signature_index, delta_index) in [(0, 149), (63, 64), (64, 63), (130, 130), (149, 128)] {
            let mut links = valid_links.clone();
            Arc::make_mut(&mut links[signature_index].certificate).header.view += 1;
            links[delta_index].delta.removed = vec![1];
            let mut chain = EpochChain::new(&genesis).unwrap();
            assert_eq!(chain.extend(&links).unwrap_err().code, ErrorCode::InvalidEpochLink);
            let valid_count = signature_index.min(delta_index);
            assert_eq!(
                (chain.get_links().len(), chain.get_newest().get_epoch()),
                (valid_count, valid_count as u64)
            );
            chain.extend(&valid_links[valid_count..]).unwrap();
        }
    }
}
