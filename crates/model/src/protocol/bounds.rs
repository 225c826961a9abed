//! The parameters of a protocol model.

/// What a block can hold. A child of a closing block can also be empty.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Content {
    /// A batch that no other block holds, so that any two branches conflict.
    Batch,
    /// The motions that admit every joining bank and exclude every leaving one.
    MembershipChange,
    Empty,
}

#[derive(Clone, Copy, Debug)]
pub struct EpochBounds {
    pub view_count: u64,
    pub max_height: u64,
    /// The competing children of each block in each view.
    pub contents: &'static [Content],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Disk {
    /// Holds exactly what was synced.
    Current,
    /// A backup from the start of the first epoch, whose age goes unnoticed.
    Old,
    /// The node knows that it lost data.
    Empty,
    /// Like `Old`, but the node learns of its loss at some moment before it signs or answers.
    Revealed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Behavior {
    /// Signs anything, and claims no progress in recovery answers.
    Liar,
    Honest,
    /// Is honest, and its signatures are recorded in search of a proof against it.
    Monitored,
    /// Is honest, and restarts up to `restart_count` times, at any moment.
    Restarting {
        disk: Disk,
        restart_count: u8,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Tenure {
    Staying,
    Leaving,
    Joining,
}

/// Banks that are interchangeable.
#[derive(Clone, Copy, Debug)]
pub struct Group {
    pub bank_count: usize,
    pub behavior: Behavior,
    pub tenure: Tenure,
}

#[derive(Clone, Debug)]
pub struct Bounds {
    pub fault_bound: u16,
    /// Joining groups come last.
    pub groups: Vec<Group>,
    pub epochs: Vec<EpochBounds>,
    /// How many certificates may have some, but not enough, votes at one time.
    pub max_open_count: usize,
}

impl Bounds {
    /// Returns the group index of each bank.
    pub fn list_banks(&self) -> Vec<usize> {
        let groups = self.groups.iter().enumerate();
        groups.flat_map(|(index, group)| std::iter::repeat_n(index, group.bank_count)).collect()
    }
}
