//! The lanes that a node holds. Only hubs own lanes, so the work for each poll does not grow with the voters.

use std::ops::{Index, IndexMut};

use super::lane::Lane;
use crate::{LaneId, SizeClass};

#[derive(Debug, Default)]
pub(super) struct LaneSet {
    /// Ascending, with both classes of each owner.
    lanes: Vec<(LaneId, Lane)>,
    /// By voter index, the index of its small lane in `lanes`.
    indexes: Vec<Option<u16>>,
}

impl LaneSet {
    /// Has the result of `build_lane` for both classes of each voter that `is_owner`.
    pub fn new(
        voter_count: usize,
        is_owner: impl Fn(usize) -> bool,
        mut build_lane: impl FnMut(LaneId) -> Lane,
    ) -> Self {
        let mut set = Self { lanes: Vec::new(), indexes: vec![None; voter_count] };
        for owner in (0..voter_count).filter(|voter| is_owner(*voter)) {
            set.indexes[owner] = Some(set.lanes.len() as u16);
            let ids = SizeClass::ALL.map(|class| LaneId::new(owner, class));
            set.lanes.extend(ids.map(|id| (id, build_lane(id))));
        }
        set
    }

    pub fn get_count(&self) -> usize {
        self.lanes.len()
    }

    /// Returns the position of `id` in the order of [`Self::iter`].
    pub fn find_index(&self, id: LaneId) -> Option<usize> {
        Some(usize::from((*self.indexes.get(usize::from(id.owner))?)?) + id.class as usize)
    }

    pub fn get(&self, id: LaneId) -> Option<&Lane> {
        self.find_index(id).map(|index| &self.lanes[index].1)
    }

    pub fn get_mut(&mut self, id: LaneId) -> Option<&mut Lane> {
        self.find_index(id).map(|index| &mut self.lanes[index].1)
    }

    pub fn iter(&self) -> impl Iterator<Item = (LaneId, &Lane)> + Clone {
        self.lanes.iter().map(|(id, lane)| (*id, lane))
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (LaneId, &mut Lane)> {
        self.lanes.iter_mut().map(|(id, lane)| (*id, lane))
    }

    /// Returns the lanes of `owner`, by class.
    pub fn list_owned(&self, owner: usize) -> impl Iterator<Item = &Lane> {
        self.lanes[self.find_owned_indexes(owner)].iter().map(|(_, lane)| lane)
    }

    pub fn list_owned_mut(&mut self, owner: usize) -> impl Iterator<Item = &mut Lane> {
        let indexes = self.find_owned_indexes(owner);
        self.lanes[indexes].iter_mut().map(|(_, lane)| lane)
    }

    fn find_owned_indexes(&self, owner: usize) -> std::ops::Range<usize> {
        self.find_index(LaneId::new(owner, SizeClass::Small)).map_or(0..0, |index| index..index + 2)
    }

    pub fn into_lanes(self) -> impl Iterator<Item = (LaneId, Lane)> {
        self.lanes.into_iter()
    }
}

impl Index<LaneId> for LaneSet {
    type Output = Lane;

    fn index(&self, id: LaneId) -> &Lane {
        self.get(id).expect("the caller has checked that the lane is held")
    }
}

impl IndexMut<LaneId> for LaneSet {
    fn index_mut(&mut self, id: LaneId) -> &mut Lane {
        self.get_mut(id).expect("the caller has checked that the lane is held")
    }
}
