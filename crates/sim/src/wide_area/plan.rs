//! Draws the sites, the members and the change of a wide-area schedule.

use rand::{
    RngExt, SeedableRng,
    seq::{IndexedRandom, SliceRandom},
};

use crate::{NodeIndex, Random};
use meridel_types::compute_default_fault_bound;

/// One way, so that round trips reach 300 ms.
pub(crate) const MAX_DELAY_MS: u64 = 150;

/// What happens once under the load. The nodes are those of [`WideAreaPlan::faulty_nodes`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Change {
    None,
    Crash,
    Pause,
    /// The nodes answer pings, but send no vote.
    WithheldVotes,
    /// The nodes answer pings at once, and send each vote this many milliseconds late.
    LateVotes(u64),
    /// The nodes vote at once, and answer each ping this many milliseconds late.
    LatePongs(u64),
    /// Every one-way delay rises by this many milliseconds.
    LongerRoutes(u64),
    /// Only the delays from the lower half of the nodes rise.
    LongerOutboundRoutes(u64),
    /// The delays to and from site 0 rise.
    LongerSiteRoutes(u64),
    /// Every one-way delay has been this many milliseconds longer before.
    ShorterRoutes(u64),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WideAreaPlan {
    pub seed: u64,
    /// The site of each voter.
    pub sites: Vec<usize>,
    /// The one-way delays, by the sender's site and then by the recipient's.
    pub delays_ms: Vec<Vec<u64>>,
    pub has_lanes: bool,
    pub leader_term_ms: u64,
    /// The registered members that have no node, and those whose node never starts.
    pub nodeless_member_count: usize,
    pub offline_member_count: usize,
    pub batches_per_s: u64,
    pub transfer_count: usize,
    pub change: Change,
    /// At most f.
    pub faulty_nodes: Vec<NodeIndex>,
}

fn choose<T: Copy>(random: &mut Random, values: &[T]) -> T {
    *values.choose(random).expect("the list is not empty")
}

impl WideAreaPlan {
    /// Returns a plan without a change, whose last `remote_count` voters are `remote_ms` from the others.
    pub fn with_remote_site(voter_count: usize, remote_count: usize, remote_ms: u64) -> Self {
        Self {
            seed: 0,
            sites: (0..voter_count).map(|node| usize::from(node >= voter_count - remote_count)).collect(),
            delays_ms: vec![vec![1, remote_ms], vec![remote_ms, 1]],
            has_lanes: true,
            leader_term_ms: 4_000,
            nodeless_member_count: 0,
            offline_member_count: 0,
            batches_per_s: 1_000,
            transfer_count: 10,
            change: Change::None,
            faulty_nodes: Vec::new(),
        }
    }

    pub fn draw(seed: u64, voter_count: Option<usize>) -> Self {
        let random = &mut Random::seed_from_u64(seed);
        let drawn_count = choose(random, &[4, 4, 5, 6, 7, 7, 9, 13, 13, 31]);
        let voter_count = voter_count.unwrap_or(drawn_count);
        let fault_bound = usize::from(compute_default_fault_bound(voter_count));
        // With f remote voters, one near fault makes every quorum remote. With f + 1, every quorum is remote.
        let remote_count = fault_bound + choose(random, &[0, 0, 1]);
        let mut plan = Self::with_remote_site(voter_count, remote_count, 0);
        let site_count = choose(random, &[2, 2, 2, 3, 5]);
        if site_count > 2 {
            // Earlier sites are larger.
            plan.sites
                .fill_with(|| random.random_range(0..site_count).min(random.random_range(0..site_count)));
        }
        plan.sites.shuffle(random);
        let rise_ms = random.random_range(10..=80);
        plan.change = choose(
            random,
            &[
                Change::None,
                Change::Crash,
                Change::Pause,
                Change::WithheldVotes,
                Change::LateVotes(5 * rise_ms),
                Change::LatePongs(20 * rise_ms),
                Change::LongerRoutes(rise_ms),
                Change::LongerOutboundRoutes(rise_ms),
                Change::LongerSiteRoutes(rise_ms),
                Change::ShorterRoutes(rise_ms),
            ],
        );
        let max_delay_ms = MAX_DELAY_MS - plan.change.get_rise_ms();
        plan.delays_ms = vec![vec![choose(random, &[1, 1, 5, 10]); site_count]; site_count];
        for (site, other) in (0..site_count).flat_map(|site| (0..site).map(move |other| (site, other))) {
            let delay_ms = random.random_range(15..=max_delay_ms);
            (plan.delays_ms[site][other], plan.delays_ms[other][site]) = (delay_ms, delay_ms);
        }
        if plan.change.has_faulty_nodes() {
            // Faults at the largest site move the quorum farthest.
            plan.faulty_nodes = (0..voter_count).collect();
            plan.faulty_nodes.sort_by_key(|&node| plan.sites[node]);
            plan.faulty_nodes.truncate(choose(random, &[1, fault_bound]));
        }
        let member_count = if random.random_bool(0.05) { random.random_range(1_000..=4_000) } else { 0 };
        let offline_member_count = choose(random, &[0, 0, member_count / 2]);
        Self {
            seed,
            has_lanes: voter_count <= 64 && random.random_bool(0.6),
            leader_term_ms: choose(random, &[4_000, 30_000]),
            nodeless_member_count: member_count - offline_member_count,
            offline_member_count,
            ..plan
        }
    }

    pub(super) fn get_delay_ms(&self, sender: NodeIndex, recipient: NodeIndex, has_changed: bool) -> u64 {
        let [sender_site, recipient_site] = [sender, recipient].map(|node| self.sites[node]);
        let is_longer = match self.change {
            Change::LongerRoutes(_) => has_changed,
            Change::LongerOutboundRoutes(_) => has_changed && sender < self.sites.len() / 2,
            Change::LongerSiteRoutes(_) => has_changed && (sender_site == 0) != (recipient_site == 0),
            _ => !has_changed,
        };
        self.delays_ms[sender_site][recipient_site] + u64::from(is_longer) * self.change.get_rise_ms()
    }
}

impl Change {
    fn get_rise_ms(self) -> u64 {
        match self {
            Self::LongerRoutes(rise_ms)
            | Self::LongerOutboundRoutes(rise_ms)
            | Self::LongerSiteRoutes(rise_ms)
            | Self::ShorterRoutes(rise_ms) => rise_ms,
            _ => 0,
        }
    }

    fn has_faulty_nodes(self) -> bool {
        self != Self::None && self.get_rise_ms() == 0
    }
}
