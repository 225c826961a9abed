//! Start-time fair queueing: flows take turns by bytes, and one that has been idle goes first.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

#[derive(Debug)]
struct Flow<T> {
    elements: VecDeque<(T, usize)>,
    byte_count: usize,
    /// The service up to the start of the first element.
    tag: u64,
    cost_per_byte: u64,
}

/// The queue keeps a small record for every key that it has seen, so keys must come from a bounded set.
#[derive(Debug)]
pub(crate) struct FairQueue<K, T> {
    flows: BTreeMap<K, Flow<T>>,
    /// The flows with elements, by tag.
    schedule: BTreeSet<(u64, K)>,
    current_tag: u64,
    byte_count: usize,
    element_count: usize,
}

impl<K, T> Default for FairQueue<K, T> {
    fn default() -> Self {
        let (flows, schedule) = Default::default();
        Self { flows, schedule, current_tag: 0, byte_count: 0, element_count: 0 }
    }
}

impl<K: Copy + Ord, T> FairQueue<K, T> {
    pub fn is_empty(&self) -> bool {
        self.schedule.is_empty()
    }

    pub fn get_element_count(&self) -> usize {
        self.element_count
    }

    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    pub fn get_flow_bytes(&self, key: K) -> usize {
        self.flows.get(&key).map_or(0, |flow| flow.byte_count)
    }

    pub fn find_first(&self, key: K) -> Option<&T> {
        self.flows.get(&key)?.elements.front().map(|(element, _)| element)
    }

    /// Returns the keys with elements.
    pub fn list_keys(&self) -> Vec<K> {
        self.schedule.iter().map(|(_, key)| *key).collect()
    }

    fn open_flow(&mut self, key: K, byte_count: usize) -> &mut Flow<T> {
        let idle_flow = || Flow { elements: VecDeque::new(), byte_count: 0, tag: 0, cost_per_byte: 1 };
        let flow = self.flows.entry(key).or_insert_with(idle_flow);
        if flow.elements.is_empty() {
            flow.tag = flow.tag.max(self.current_tag);
            self.schedule.insert((flow.tag, key));
        }
        flow.byte_count += byte_count;
        self.byte_count += byte_count;
        self.element_count += 1;
        flow
    }

    /// The flow's share is inversely proportional to `cost_per_byte`.
    pub fn push_back(&mut self, key: K, element: T, byte_count: usize, cost_per_byte: u64) {
        let flow = self.open_flow(key, byte_count);
        flow.cost_per_byte = cost_per_byte;
        flow.elements.push_back((element, byte_count));
    }

    pub fn push_front(&mut self, key: K, element: T, byte_count: usize) {
        self.open_flow(key, byte_count).elements.push_front((element, byte_count));
    }

    /// Returns the element whose turn it is.
    pub fn pop_next(&mut self) -> Option<T> {
        self.pop_first(self.schedule.first()?.1)
    }

    /// Returns the key whose turn it is, of those that satisfy `is_eligible`.
    pub fn find_next_key(&self, is_eligible: impl Fn(&K) -> bool) -> Option<K> {
        self.schedule.iter().map(|(_, key)| *key).find(is_eligible)
    }

    /// Removes the first element of a flow, and counts it as service.
    pub fn pop_first(&mut self, key: K) -> Option<T> {
        self.current_tag = self.current_tag.max(self.flows.get(&key)?.tag);
        self.remove_first(key, true)
    }

    /// Removes the first element of a flow without counting it as service.
    pub fn discard_first(&mut self, key: K) -> Option<T> {
        self.remove_first(key, false)
    }

    fn remove_first(&mut self, key: K, is_service: bool) -> Option<T> {
        let flow = self.flows.get_mut(&key)?;
        let (element, byte_count) = flow.elements.pop_front()?;
        self.schedule.remove(&(flow.tag, key));
        flow.tag += if is_service { byte_count as u64 * flow.cost_per_byte } else { 0 };
        if !flow.elements.is_empty() {
            self.schedule.insert((flow.tag, key));
        }
        flow.byte_count -= byte_count;
        self.byte_count -= byte_count;
        self.element_count -= 1;
        Some(element)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn flows_take_turns_by_weighted_bytes() {
        // The element size and the cost of flows `a` and `b`, and the expected first eight turns.
        for (flows, expected) in [
            ([(100, 1), (100, 1)], "abababab"),
            ([(300, 1), (100, 1)], "abbbabbb"),
            ([(100, 1), (100, 3)], "abaaabaa"),
        ] {
            let mut queue = FairQueue::default();
            for (key, (byte_count, cost_per_byte)) in std::iter::zip(['a', 'b'], flows) {
                (0..8).for_each(|_| queue.push_back(key, key, byte_count, cost_per_byte));
            }
            assert_eq!(String::from_iter((0..8).filter_map(|_| queue.pop_next())), expected);
            assert_eq!(queue.get_element_count(), 8);
        }
    }

    #[test]
    fn an_idle_flow_goes_first_but_saves_no_turns() {
        let mut queue = FairQueue::default();
        (0..20).for_each(|_| queue.push_back('a', 'a', 100, 1));
        (0..10).for_each(|_| _ = queue.pop_next());
        (0..3).for_each(|_| queue.push_back('b', 'b', 100, 1));
        assert_eq!(String::from_iter((0..5).filter_map(|_| queue.pop_next())), "babab");
    }
}
