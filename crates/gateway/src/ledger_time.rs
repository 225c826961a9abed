//! The ledger time on which the gateway and `meridel submit` may act.
//!
//! Ledger time decides every result, but a quorum of wrong clocks can move it ahead. The local clock is the
//! only independent witness of that, so it can postpone a result, and never decides one.

use std::{fs, sync::LazyLock, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use meridel_client::get_unix_ms;
use meridel_types::Hash;
use tokio::{sync::watch, time::Instant};

/// A lying leader reaches at most 125 s: voters accept a time that is 65 s ahead of their clocks, and two
/// correct clocks differ by up to 60 s.
const MAX_LEAD_MS: i64 = 130_000;

#[derive(Clone, Copy, Debug, PartialEq, thiserror::Error)]
#[error(
    "ledger time is over {} s ahead of this machine's clock, so no payment is signed or rejected until one \
    of them is corrected; run `meridel doctor`",
    MAX_LEAD_MS / 1000
)]
pub(crate) struct TimeAheadError;

fn compute_lead_ms(ledger_time_ms: u64) -> i64 {
    ledger_time_ms.checked_signed_diff(get_unix_ms()).unwrap_or(i64::MAX)
}

/// `ledger_time_ms` is from a fresh read.
pub(crate) fn check_ledger_time(ledger_time_ms: u64) -> Result<(), TimeAheadError> {
    if compute_lead_ms(ledger_time_ms) > MAX_LEAD_MS { Err(TimeAheadError) } else { Ok(()) }
}

/// Returns the `not_after_ms` of a batch of `batch_bytes` that is signed now. The ledger cannot tell a delay from
/// a time that is ahead, so a large batch gets 1 ms for each byte, which lets it cross a slow link.
pub(crate) fn compute_not_after_ms(batch_bytes: usize) -> u64 {
    get_unix_ms() + MAX_LEAD_MS.unsigned_abs().max(batch_bytes as u64)
}

/// The start of an expiry by the local clock, stored while the two clocks disagree. The expiry in the journal
/// then counts from ledger time, and is only an upper bound.
#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct ProvisionalStart {
    local_ms: u64,
    epoch: u64,
    boot_time: Option<BootTime>,
}

/// A time on the kernel's boot clock, which nobody can set, and which outlasts a process.
#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
struct BootTime {
    boot_id: Hash,
    uptime_ms: i64,
}

impl BootTime {
    /// Returns `None` without Linux's `/proc`.
    fn from_instant(instant: Instant) -> Option<Self> {
        static ORIGIN: LazyLock<Option<(BootTime, Instant)>> = LazyLock::new(|| {
            let boot_id =
                Hash::digest_value("meridel/boot/1", &fs::read("/proc/sys/kernel/random/boot_id").ok()?);
            let uptime_s: f64 = fs::read_to_string("/proc/uptime").ok()?.split(' ').next()?.parse().ok()?;
            Some((BootTime { boot_id, uptime_ms: (1000.0 * uptime_s) as i64 }, Instant::now()))
        });
        let (origin, start) = (*ORIGIN)?;
        let [later_ms, earlier_ms] =
            [instant - start, start - instant].map(|duration| duration.as_millis() as i64);
        Some(Self { uptime_ms: origin.uptime_ms + later_ms - earlier_ms, ..origin })
    }

    /// Returns a lower bound of its age at `instant`. Another boot may be that of another machine.
    fn find_min_age_ms(self, instant: Instant) -> Option<u64> {
        let now = Self::from_instant(instant).filter(|now| now.boot_id == self.boot_id)?;
        u64::try_from(now.uptime_ms - self.uptime_ms).ok()
    }
}

impl ProvisionalStart {
    /// Returns its age at `instant`, if a clock shows it. The local clock counts only if it was not corrected since,
    /// which is certain while ledger time is still ahead. After a reset of ledger time, which ends an epoch, no other is left.
    pub fn find_age_ms(&self, clock: &LedgerClock, instant: Instant) -> Option<u64> {
        let local_age_ms = (clock.is_ahead() || clock.epoch != self.epoch)
            .then(|| clock.convert_to_local_ms(instant).saturating_sub(self.local_ms));
        local_age_ms.max(self.boot_time.and_then(|boot_time| boot_time.find_min_age_ms(instant)))
    }
}

/// A verified ledger time, and when it arrived.
#[derive(Clone, Copy)]
pub(crate) struct LedgerClock {
    pub time_ms: u64,
    instant: Instant,
    /// `time_ms` minus the local time at `instant`.
    lead_ms: i64,
    epoch: u64,
}

impl LedgerClock {
    pub fn is_ahead(&self) -> bool {
        self.lead_ms > MAX_LEAD_MS
    }

    /// Uses only a difference of the monotonic clock, so the local date has no effect.
    pub fn convert_instant(&self, instant: Instant) -> u64 {
        let [later_ms, earlier_ms] =
            [instant - self.instant, self.instant - instant].map(|duration| duration.as_millis() as u64);
        (self.time_ms + later_ms).saturating_sub(earlier_ms)
    }

    fn convert_to_local_ms(&self, instant: Instant) -> u64 {
        self.convert_instant(instant).saturating_sub_signed(self.lead_ms)
    }

    /// Returns `None` unless ledger time is ahead. The expiry has begun `age_ms` before `instant`.
    pub fn find_provisional_start(&self, instant: Instant, age_ms: u64) -> Option<ProvisionalStart> {
        let local_ms = self.convert_to_local_ms(instant).saturating_sub(age_ms);
        self.is_ahead().then(|| {
            let boot_time = BootTime::from_instant(instant)
                .map(|now| BootTime { uptime_ms: now.uptime_ms.saturating_sub_unsigned(age_ms), ..now });
            ProvisionalStart { local_ms, epoch: self.epoch, boot_time }
        })
    }
}

#[derive(Clone, Copy)]
struct Reads {
    last: LedgerClock,
    /// The last one that was not ahead.
    confirmed: Option<LedgerClock>,
}

/// The ledger time of a gateway's reads. A time that is ahead starts no token's day and deletes nothing.
#[derive(Default)]
pub(crate) struct LedgerTime(watch::Sender<Option<Reads>>);

impl LedgerTime {
    pub fn record_read(&self, time_ms: u64, epoch: u64, arrival: Instant) -> LedgerClock {
        let last = LedgerClock { time_ms, instant: arrival, lead_ms: compute_lead_ms(time_ms), epoch };
        self.0.send_modify(|reads| {
            let confirmed = (!last.is_ahead()).then_some(last).or(reads.and_then(|reads| reads.confirmed));
            *reads = Some(Reads { last, confirmed });
        });
        last
    }

    pub async fn wait_for_read(&self) {
        let _ = self.0.subscribe().wait_for(Option::is_some).await;
    }

    /// Returns the last ledger time that was not ahead.
    pub fn get_last_time_ms(&self) -> Option<u64> {
        Some(self.0.borrow().as_ref()?.confirmed?.time_ms)
    }

    /// Waits until [`Self::get_last_time_ms`] has a value.
    pub async fn wait_for_time_ms(&self) -> u64 {
        let _ =
            self.0.subscribe().wait_for(|reads| reads.is_some_and(|reads| reads.confirmed.is_some())).await;
        self.get_last_time_ms().expect("a clock is never removed")
    }

    /// Extrapolates [`Self::get_last_time_ms`].
    pub fn estimate_time_ms(&self) -> Option<u64> {
        Some(self.0.borrow().as_ref()?.confirmed?.convert_instant(Instant::now()))
    }

    /// Returns the last read that was not ahead, else the last one. Whichever clock is wrong, the correct time
    /// is not later than that.
    pub fn get_latest_clock(&self) -> Option<LedgerClock> {
        self.0.borrow().map(|reads| reads.confirmed.unwrap_or(reads.last))
    }

    pub fn get_read_age(&self) -> Option<Duration> {
        self.0.borrow().map(|reads| reads.last.instant.elapsed())
    }

    pub fn is_ahead(&self) -> bool {
        self.0.borrow().is_some_and(|reads| reads.last.is_ahead())
    }

    /// Returns the time of the last read minus the local time at its arrival.
    pub fn get_lead_ms(&self) -> Option<i64> {
        self.0.borrow().map(|reads| reads.last.lead_ms)
    }
}

#[cfg(test)]
mod tests {
    use meridel_types::DAY_MS;

    use super::*;

    #[test]
    fn only_a_large_batch_can_be_ordered_later_than_130_s_after_its_signature() {
        for (batch_bytes, expected_ms) in [(0, 130_000), (130_000, 130_000), (1_900_000, 1_900_000)] {
            let (start_ms, not_after_ms) = (get_unix_ms(), compute_not_after_ms(batch_bytes));
            assert!((start_ms..=get_unix_ms()).contains(&(not_after_ms - expected_ms)), "{batch_bytes}");
        }
    }

    #[test]
    fn time_that_is_ahead_replaces_no_estimate() {
        let (ledger_time, now_ms) = (LedgerTime::default(), get_unix_ms());
        let mut expected_ms = None;
        for (time_ms, is_accepted) in [
            (now_ms + DAY_MS, false),
            (now_ms - DAY_MS, true),
            (now_ms + 125_000, true),
            (now_ms + 600_000, false),
            (u64::MAX, false),
        ] {
            assert_eq!(
                ledger_time.record_read(time_ms, 0, Instant::now()).is_ahead(),
                !is_accepted,
                "{time_ms}"
            );
            expected_ms = is_accepted.then_some(time_ms).or(expected_ms);
            assert_eq!(ledger_time.get_last_time_ms(), expected_ms);
            assert_eq!(ledger_time.is_ahead(), !is_accepted);
        }
    }
}
