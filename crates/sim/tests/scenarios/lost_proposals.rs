//! Proposals that reach too few voters to commit, or to end their view.

use meridel_replica::{Message, VoteRouting};
use meridel_sim::{ClusterConfig, MILLISECOND_US, Retry, RuleAction, SECOND_US};

use crate::{forgery::*, support::*};

const ROUTINGS: [VoteRouting; 3] = [VoteRouting::All, VoteRouting::Relays, VoteRouting::Collector];

fn build_routed_config(routing: VoteRouting) -> ClusterConfig {
    let mut config = ClusterConfig::new(4, 1);
    config.settings.vote_routing = Some(routing);
    config
}

#[test]
fn a_read_is_answered_although_an_outage_loses_its_proposal() -> TestResult {
    for routing in ROUTINGS {
        let mut cluster = start_default_cluster(build_routed_config(routing), &[])?;
        cluster.run_for(SECOND_US)?;
        let leader = cluster.get_leader();
        // Complaints from the outage would end the view, unless the leader's links return first.
        let rule = cluster
            .add_rule(RuleAction::Drop, |envelope| matches!(envelope.message, Message::Complaint { .. }));
        (0..4).for_each(|node| cluster.set_partition(&[node], true));
        let read = cluster.read_accounts(leader, leader, Retry::SameNode);
        cluster.run_for(500 * MILLISECOND_US)?;
        (0..4).for_each(|node| cluster.set_partition(&[node], false));
        cluster.run_for(400 * MILLISECOND_US)?;
        cluster.remove_rule(rule);
        cluster.run_for(2 * SECOND_US)?;
        assert!(cluster.find_response(read).is_some(), "the read has no response with {routing:?}");
    }
    Ok(())
}

#[test]
fn a_leader_cannot_stop_a_read_by_proposing_it_to_its_origin_alone() -> TestResult {
    for routing in ROUTINGS {
        let mut cluster = start_default_cluster(build_routed_config(routing), &[])?;
        cluster.run_for(SECOND_US)?;
        let (leader, origin) = (cluster.get_leader(), cluster.list_followers()[0]);
        let view = cluster.get_status(leader).view;
        cluster.add_rule(RuleAction::Drop, move |envelope| match find_proposal(&envelope.message) {
            Some(proposal) => proposal.header.view == view && envelope.recipient != origin,
            None => {
                envelope.sender == leader
                    && matches!(
                        envelope.message,
                        Message::Complaint { .. } | Message::Timeout(_) | Message::Vote(_)
                    )
            }
        });
        let read = cluster.read_accounts(origin, origin, Retry::SameNode);
        cluster.run_for(3 * SECOND_US)?;
        assert!(cluster.find_response(read).is_some(), "the read has no response with {routing:?}");
    }
    Ok(())
}
