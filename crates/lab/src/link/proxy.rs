//! A link proxy inside the node process. It works on decoded messages behind TLS, so a replay
//! reaches the replica and its fraud monitor.

use std::{collections::BTreeMap, path::PathBuf, sync::Arc};

use anyhow::Result;
use meridel_adversary::find_proposal;
use meridel_replica::{FragmentJoiner, Interceptor, Message, Now, Routed};
use meridel_types::{
    HistoryPage,
    api::{NodeStatus, Response},
};
use rand::{RngExt, SeedableRng, rngs::SmallRng};

use super::{ChainDamage, LinkFaults};

const RELOAD_INTERVAL_US: u64 = 10_000;
const MAX_REORDER_US: u64 = 10_000;
const MAX_REPLAY_US: u64 = 2_000_000;
/// Further messages are dropped, as by a full router queue.
const MAX_HELD_COUNT: usize = 1 << 18;

pub const REPLAY_COUNTER: &str = "link_replayed_messages";
pub const LIAR_PROPOSAL_COUNTER: &str = "link_liar_proposals";
/// The votes that a liar's replica cast, and those that its interceptor sent, once per recipient.
pub const LIAR_CAST_VOTE_COUNTER: &str = "link_liar_cast_votes";
pub const LIAR_SENT_VOTE_COUNTER: &str = "link_liar_sent_votes";
/// The messages that a liar did not pass on unchanged and alone.
pub const LIAR_ALTERED_COUNTER: &str = "link_liar_altered_messages";
pub const STRATEGY_COUNTER: &str = "link_started_strategies";
pub const DAMAGE_COUNTER: &str = "link_damaged_chains";

pub type LiarFactory = Box<dyn Fn(&LinkFaults) -> Result<Option<Box<dyn Interceptor>>> + Send>;

pub struct LinkProxy {
    control_path: PathBuf,
    faults: LinkFaults,
    reload_us: u64,
    /// By delivery time, then by arrival.
    held: BTreeMap<(u64, u64), Routed>,
    arrival_count: u64,
    rng: SmallRng,
    /// Added to the counters of the node's status, so that a drill can see its faults at work.
    counters: BTreeMap<&'static str, u64>,
    /// A lying voter's interceptor, between the proxy and the replica.
    liar: Option<Box<dyn Interceptor>>,
    build_liar: LiarFactory,
    joiner: FragmentJoiner,
}

fn is_outgoing_proposal(routed: &Routed) -> bool {
    matches!(routed, Routed::Outgoing { message, .. } if find_proposal(message).is_some())
}

fn get_message(routed: &Routed) -> &Message {
    let (Routed::Incoming { message, .. } | Routed::Outgoing { message, .. }) = routed;
    message
}

fn is_outgoing_vote(routed: &Routed) -> bool {
    matches!(routed, Routed::Outgoing { message: Message::Vote(_), .. })
}

impl LinkProxy {
    pub fn new(control_path: PathBuf, seed: u64, build_liar: LiarFactory) -> Self {
        let (faults, held, rng) = (LinkFaults::default(), BTreeMap::new(), SmallRng::seed_from_u64(seed));
        Self {
            control_path,
            faults,
            reload_us: 0,
            held,
            arrival_count: 0,
            rng,
            counters: BTreeMap::new(),
            liar: None,
            build_liar,
            joiner: FragmentJoiner::default(),
        }
    }

    fn reload_faults(&mut self, now: Now) {
        if now.monotonic_us < self.reload_us {
            return;
        }
        self.reload_us = now.monotonic_us + RELOAD_INTERVAL_US;
        if let Err(error) = self.read_faults(now) {
            eprintln!("cannot apply {}; the faults stay as they are: {error:#}", self.control_path.display());
            self.reload_us += 1_000_000;
        }
    }

    fn read_faults(&mut self, now: Now) -> Result<()> {
        let mut faults = LinkFaults::read(&self.control_path)?;
        // The interceptor outlasts the rules, so that the replica does not report what they signed.
        if let Some(scheduled) =
            faults.strategy.as_mut().filter(|scheduled| !scheduled.unix_ms.contains(&now.unix_ms))
        {
            scheduled.strategy.rules.clear();
        }
        if (&faults.behavior, &faults.strategy) != (&self.faults.behavior, &self.faults.strategy) {
            self.liar = (self.build_liar)(&faults)?;
            if faults.strategy.as_ref().is_some_and(|scheduled| !scheduled.strategy.rules.is_empty()) {
                *self.counters.entry(STRATEGY_COUNTER).or_default() += 1;
            }
        }
        self.faults = faults;
        Ok(())
    }

    fn draw_event(&mut self, percent: f64) -> bool {
        percent > 0.0 && self.rng.random::<f64>() * 100.0 < percent
    }

    fn deliver_message(&mut self, now: Now, message: Routed, routed: &mut Vec<Routed>) {
        match &mut self.liar {
            Some(liar) => {
                *self.counters.entry(LIAR_PROPOSAL_COUNTER).or_default() +=
                    u64::from(is_outgoing_proposal(&message));
                *self.counters.entry(LIAR_CAST_VOTE_COUNTER).or_default() +=
                    u64::from(is_outgoing_vote(&message));
                let (original, first_index) = (get_message(&message).clone(), routed.len());
                liar.handle_message(now, message, routed);
                let is_unchanged =
                    matches!(&routed[first_index..], [passed] if *get_message(passed) == original);
                *self.counters.entry(LIAR_ALTERED_COUNTER).or_default() += u64::from(!is_unchanged);
            }
            None => routed.push(message),
        }
    }

    fn delay_message(&mut self, now: Now, delay_us: u64, message: Routed, routed: &mut Vec<Routed>) {
        self.arrival_count += 1;
        if delay_us == 0 {
            self.deliver_message(now, message, routed);
        } else if self.held.len() < MAX_HELD_COUNT {
            self.held.insert((now.monotonic_us.saturating_add(delay_us), self.arrival_count), message);
        }
    }

    /// A page under a closing certificate is a link even if it is partial, because the node downloads the rest.
    fn damage_chain(&mut self, message: &mut Routed) {
        let is_link = |page: &HistoryPage| page.certificate.header.ledger.is_closing();
        if let Some(damage) = self.faults.chain_damage
            && let Routed::Incoming { message: Message::SyncResponse(response), .. } = message
            && let Some(index) = response.pages.iter().position(is_link)
        {
            let pages = &mut Arc::make_mut(response).pages;
            let mut links = pages.split_off(index);
            // A response that reached its size limit with this link has no second one to reorder.
            let damage = if links.len() > 1 { damage } else { ChainDamage::Skipped };
            damage.apply(&mut links, |page| &mut page.certificate);
            pages.append(&mut links);
            *self.counters.entry(DAMAGE_COUNTER).or_default() += 1;
        }
        if let Some(damage) = self.faults.chain_damage
            && let Routed::Incoming { message: Message::SyncResponse(response), .. } = message
            && !response.links.is_empty()
        {
            let links = &mut Arc::make_mut(response).links;
            let damage = if links.len() > 1 { damage } else { ChainDamage::Skipped };
            damage.apply(links, |link| &mut link.certificate);
            *self.counters.entry(DAMAGE_COUNTER).or_default() += 1;
        }
    }

    fn receive_message(
        &mut self,
        now: Now,
        mut delay_us: u64,
        mut message: Routed,
        routed: &mut Vec<Routed>,
    ) {
        if self.faults.chain_damage.is_some()
            && let Routed::Incoming { sender, message } = &mut message
            && !self.joiner.join_fragment(*sender, message)
        {
            return;
        }
        self.damage_chain(&mut message);
        if self.draw_event(self.faults.replay_percent) {
            *self.counters.entry(REPLAY_COUNTER).or_default() += 1;
            let replay_us = delay_us.saturating_add(self.rng.random_range(1..=MAX_REPLAY_US));
            self.delay_message(now, replay_us, message.clone(), routed);
        }
        if self.draw_event(self.faults.duplicate_percent) {
            self.delay_message(now, delay_us, message.clone(), routed);
        }
        if self.draw_event(self.faults.reorder_percent) {
            delay_us = delay_us.saturating_add(self.rng.random_range(1..=MAX_REORDER_US));
        }
        self.delay_message(now, delay_us, message, routed);
    }

    fn count_liar_votes(&mut self, routed: &[Routed]) {
        if self.liar.is_some() {
            let vote_count = routed.iter().filter(|routed| is_outgoing_vote(routed)).count();
            *self.counters.entry(LIAR_SENT_VOTE_COUNTER).or_default() += vote_count as u64;
        }
    }

    /// Applies to the messages from `first_index` on, the liar's included.
    fn drop_proposals(&self, routed: &mut Vec<Routed>, first_index: usize) {
        if self.faults.drops_proposals {
            routed.extract_if(first_index.., |routed| is_outgoing_proposal(routed)).for_each(drop);
        }
    }
}

impl Interceptor for LinkProxy {
    fn handle_message(&mut self, now: Now, message: Routed, routed: &mut Vec<Routed>) {
        self.reload_faults(now);
        let first_index = routed.len();
        match message {
            Routed::Outgoing { .. } => self.deliver_message(now, message, routed),
            Routed::Incoming { sender, .. } => {
                if !self.faults.unreachable.contains(&sender) && !self.draw_event(self.faults.drop_percent) {
                    let delay_us = if self.faults.site.contains(&sender) { 0 } else { self.faults.delay_us };
                    self.receive_message(now, delay_us, message, routed);
                }
            }
        }
        self.count_liar_votes(&routed[first_index..]);
        self.drop_proposals(routed, first_index);
    }

    fn handle_response(&mut self, now: Now, response: &mut Response) {
        if let Response::NodeStatus(status) = response {
            status.counters.extend(self.counters.iter().map(|(name, count)| (name.to_string(), *count)));
        }
        if let Some(liar) = &mut self.liar {
            liar.handle_response(now, response);
        }
    }

    fn poll(&mut self, now: Now, get_status: &dyn Fn() -> NodeStatus, routed: &mut Vec<Routed>) -> u64 {
        self.reload_faults(now);
        let first_index = routed.len();
        while let Some(entry) = self.held.first_entry().filter(|entry| entry.key().0 <= now.monotonic_us) {
            let message = entry.remove();
            self.deliver_message(now, message, routed);
        }
        let liar_deadline_us = self.liar.as_mut().map_or(u64::MAX, |liar| liar.poll(now, get_status, routed));
        self.count_liar_votes(&routed[first_index..]);
        self.drop_proposals(routed, first_index);
        self.held.first_key_value().map_or(u64::MAX, |(key, _)| key.0).min(liar_deadline_us)
    }
}

#[cfg(test)]
mod tests {
    use meridel_types::BankId;

    use super::*;

    const MESSAGE_COUNT: u64 = 1000;

    /// Sends one message each 100 us from bank 1, and returns each id with its delivery time.
    fn pass_messages(faults: &LinkFaults, is_outgoing: bool) -> Vec<(u64, u64)> {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("links.json");
        let mut proxy = LinkProxy::new(path.clone(), 1, Box::new(|_| unreachable!()));
        // The faults are written after the first poll, as a drill does.
        proxy.poll(Now::default(), &|| unreachable!(), &mut Vec::new());
        faults.write(&path).unwrap();
        let (bank, mut deliveries) = (BankId::from_devnet_index(1), Vec::new());
        for id in 0..MESSAGE_COUNT + MAX_REPLAY_US / 100 {
            let now = Now { monotonic_us: RELOAD_INTERVAL_US + id * 100, unix_ms: 0 };
            let (message, mut routed) = (Message::HandoverRequest { epoch: id, fence: 0 }, Vec::new());
            if id < MESSAGE_COUNT && is_outgoing {
                proxy.handle_message(now, Routed::Outgoing { recipient: bank, message }, &mut routed);
            } else if id < MESSAGE_COUNT {
                proxy.handle_message(now, Routed::Incoming { sender: bank, message }, &mut routed);
            }
            proxy.poll(now, &|| unreachable!(), &mut routed);
            for Routed::Incoming { message, .. } | Routed::Outgoing { message, .. } in routed {
                let Message::HandoverRequest { epoch, .. } = message else { unreachable!() };
                deliveries.push((epoch, id * 100));
            }
        }
        deliveries
    }

    #[test]
    fn delays_other_sites_in_order() {
        let faults = LinkFaults { delay_us: 15_000, ..LinkFaults::default() };
        let build_expected =
            |delay_us| (0..MESSAGE_COUNT).map(|id| (id, id * 100 + delay_us)).collect::<Vec<_>>();
        assert_eq!(pass_messages(&faults, false), build_expected(15_000));
        let site = [BankId::from_devnet_index(1)].into();
        assert_eq!(pass_messages(&LinkFaults { site, ..faults }, false), build_expected(0));
    }

    #[test]
    fn drops_duplicates_replays_and_reorders() {
        let pass = |faults| pass_messages(&faults, false);
        let count = pass(LinkFaults { drop_percent: 20.0, ..LinkFaults::default() }).len();
        assert!((740..860).contains(&count), "{count}");
        assert_eq!(pass(LinkFaults { duplicate_percent: 100.0, ..LinkFaults::default() }).len(), 2000);
        let replayed = pass(LinkFaults { replay_percent: 100.0, ..LinkFaults::default() });
        assert_eq!(replayed.iter().filter(|(id, time_us)| *time_us > id * 100).count(), 1000);
        let reordered = pass(LinkFaults { reorder_percent: 10.0, ..LinkFaults::default() });
        assert!(reordered.len() == 1000 && !reordered.is_sorted());
    }

    #[test]
    fn cuts_only_the_incoming_direction() {
        let deaf = LinkFaults { unreachable: [BankId::from_devnet_index(1)].into(), ..LinkFaults::default() };
        assert_eq!([false, true].map(|is_outgoing| pass_messages(&deaf, is_outgoing).len()), [0, 1000]);
    }
}
