//! The replica's clocks, and a timer with microsecond resolution.

use std::{
    future::poll_fn,
    io,
    os::fd::OwnedFd,
    task::{Context, Poll},
    time::{Duration, Instant, SystemTime},
};

use meridel_replica::Now;
use rustix::time::{
    ClockId, Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, clock_gettime,
    timerfd_create, timerfd_settime,
};
use tokio::io::{Interest, unix::AsyncFd};

/// A later deadline is reached in several steps.
const MAX_TIMER_DELAY_US: u64 = 60_000_000;

/// Tokio's timers fire up to 2 ms late, which is as long as a block interval, so this uses a timerfd.
pub(crate) struct Clock {
    start: Instant,
    timer: AsyncFd<OwnedFd>,
    armed_deadline_us: Option<u64>,
}

impl Clock {
    pub(crate) fn new() -> io::Result<Self> {
        let timer =
            timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC)?;
        // SAFETY: `AsyncFd` owns the `OwnedFd`, which is never replaced, so it stays open and the same.
        #[allow(unsafe_code)]
        let timer = unsafe { AsyncFd::register_with_interest(timer, Interest::READABLE) }?;
        Ok(Self { start: Instant::now(), timer, armed_deadline_us: None })
    }

    pub(crate) fn get_now(&self) -> Now {
        let unix_time = SystemTime::now().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        Now { monotonic_us: self.get_monotonic_us(), unix_ms: unix_time.as_millis() as u64 }
    }

    pub(crate) fn get_monotonic_us(&self) -> u64 {
        self.start.elapsed().as_micros() as u64
    }

    pub(crate) async fn sleep_until(&mut self, deadline_us: u64) -> io::Result<()> {
        poll_fn(|context| match self.get_monotonic_us() >= deadline_us {
            true => Poll::Ready(Ok(())),
            false => self
                .schedule_wake(context, deadline_us)
                .err()
                .map_or(Poll::Pending, |error| Poll::Ready(Err(error))),
        })
        .await
    }

    /// Wakes the task no later than `deadline_us`. An earlier armed deadline is kept, because most
    /// deadlines move before they expire, and one spurious wake-up is cheaper than a system call each.
    pub(crate) fn schedule_wake(&mut self, context: &mut Context<'_>, deadline_us: u64) -> io::Result<()> {
        // Readiness is edge-triggered, and arming resets the expiry count, so no read is needed.
        while let Poll::Ready(mut guard) = self.timer.poll_read_ready(context)? {
            guard.clear_ready();
            self.armed_deadline_us = None;
        }
        let now_us = self.get_monotonic_us();
        if deadline_us <= now_us {
            context.waker().wake_by_ref();
        } else if self.armed_deadline_us.is_none_or(|armed_deadline_us| deadline_us < armed_deadline_us) {
            let delay_us = (deadline_us - now_us).min(MAX_TIMER_DELAY_US);
            let it_value = Timespec::try_from(Duration::from_micros(delay_us)).map_err(io::Error::other)?;
            let setting = Itimerspec { it_interval: Timespec::default(), it_value };
            timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &setting)?;
            self.armed_deadline_us = Some(now_us + delay_us);
        }
        Ok(())
    }
}

/// Returns the CPU time of the calling thread.
pub(crate) fn read_thread_cpu_us() -> u64 {
    Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).map_or(0, |time| time.as_micros() as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn earlier_and_later_deadlines_both_wake_the_task() {
        let mut clock = Clock::new().unwrap();
        let test = async {
            for armed_delay_us in [u64::MAX / 2, 100, 100, u64::MAX / 2] {
                let start_us = clock.get_monotonic_us();
                poll_fn(|context| Poll::Ready(clock.schedule_wake(context, start_us + armed_delay_us)))
                    .await
                    .unwrap();
                poll_fn(|context| {
                    if clock.get_monotonic_us() >= start_us + 2000 {
                        return Poll::Ready(());
                    }
                    clock.schedule_wake(context, start_us + 2000).unwrap();
                    Poll::Pending
                })
                .await;
            }
        };
        tokio::select! {
            biased;
            () = tokio::time::sleep(Duration::from_secs(30)) => panic!("the timer did not wake the task"),
            () = test => {}
        }
    }
}
