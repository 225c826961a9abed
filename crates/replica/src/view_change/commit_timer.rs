//! The timer that ends a view in which a proposed block does not commit.

/// Other modules report proposals and read the timer. Only `view_change` restarts or stops it.
#[derive(Debug)]
pub(crate) struct CommitTimer {
    /// Since when this node has expected a commit in this view.
    pub(super) waiting_since_us: Option<u64>,
}

impl CommitTimer {
    /// A view starts with a running timer, because its leader must propose at once.
    pub fn new(now_us: u64) -> Self {
        Self { waiting_since_us: Some(now_us) }
    }

    pub fn is_running(&self) -> bool {
        self.waiting_since_us.is_some()
    }

    /// Starts the timer for a block or a cut of the current view, unless an earlier one has.
    pub fn record_proposal(&mut self, now_us: u64) {
        self.waiting_since_us.get_or_insert(now_us);
    }

    pub(super) fn has_expired(&self, timeout_us: u64, now_us: u64) -> bool {
        self.waiting_since_us.is_some_and(|since_us| now_us >= since_us + timeout_us)
    }
}
