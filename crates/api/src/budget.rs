//! The share of the voting thread and of the uplink that the clients of other members may take.
//!
//! A budget is a debt in time: using an amount adds the time that the member's rate needs to earn it.
//! The members in debt share the total rate equally, and one alone gets half of it.

use std::{
    io,
    pin::Pin,
    sync::{Arc, Mutex},
    task::{Context, Poll, ready},
    time::Duration,
};

use foldhash::HashMap;
use meridel_types::BankId;
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    time::{Instant, Sleep, sleep_until},
};

use crate::{Limits, connection_table::ConnectionPermit};

/// A member waits while its debt exceeds this.
const MAX_DEBT: Duration = Duration::from_millis(200);
const MAX_QUERY_DEBT: Duration = Duration::from_millis(20);
/// Bounds how far one write overdraws the budget.
const MAX_WRITE_BYTES: usize = 32 << 10;

#[derive(Clone, Copy)]
enum Resource {
    ThreadSeconds,
    SentBytes,
}

/// Shared by both listeners. A debt outlasts its member's connections.
#[derive(Debug)]
pub(crate) struct Budgets {
    pub(crate) fault_bound: u16,
    /// By `Resource`, for each second.
    rates: [f64; 2],
    /// When each debt is repaid, by `Resource`. All anonymous clients share the key `None`.
    repayment_times: Mutex<HashMap<Option<BankId>, [Instant; 2]>>,
}

impl Budgets {
    pub(crate) fn new(limits: &Limits, fault_bound: u16) -> Arc<Self> {
        let rates = [limits.remote_thread_percent as f64 / 100.0, limits.remote_bytes_per_second as f64];
        Arc::new(Self { fault_bound, rates, repayment_times: Mutex::default() })
    }
}

/// One member's budget.
#[derive(Clone, Debug)]
pub(crate) struct Meter {
    budgets: Arc<Budgets>,
    bank: Option<BankId>,
}

impl Meter {
    pub(crate) fn new(budgets: Arc<Budgets>, bank: Option<BankId>) -> Self {
        Self { budgets, bank }
    }

    fn add_debt(&self, resource: Resource, amount: f64) {
        let (index, now) = (resource as usize, Instant::now());
        let mut members = self.budgets.repayment_times.lock().expect("no holder panics");
        members.retain(|_, times| times.iter().any(|time| *time > now));
        let other_count =
            members.iter().filter(|(bank, times)| **bank != self.bank && times[index] > now).count();
        let rate = self.budgets.rates[index] / (other_count + 1).max(2) as f64;
        let time = &mut members.entry(self.bank).or_insert([now; 2])[index];
        *time = now.max(*time) + Duration::from_secs_f64(amount / rate);
    }

    fn get_repayment_times(&self) -> Option<[Instant; 2]> {
        self.budgets.repayment_times.lock().expect("no holder panics").get(&self.bank).copied()
    }

    pub(crate) fn charge_thread_time(&self, duration: Duration) {
        self.add_debt(Resource::ThreadSeconds, duration.as_secs_f64());
    }

    fn find_resume_time(&self, resource: Resource, max_debt: Duration) -> Option<Instant> {
        let time = self.get_repayment_times()?[resource as usize];
        (time > Instant::now() + max_debt).then(|| time - max_debt)
    }

    pub(crate) async fn wait_until_start(&self, is_storage_query: bool) {
        while let Some(time) = self.find_start_time(is_storage_query) {
            sleep_until(time).await;
        }
    }

    /// Returns the time until which a request must wait, if it must. A storage query allows less
    /// debt, so that a member that pages through the history can still pay.
    pub(crate) fn find_start_time(&self, is_storage_query: bool) -> Option<Instant> {
        if !is_storage_query {
            return self.find_resume_time(Resource::ThreadSeconds, MAX_DEBT);
        }
        [Resource::ThreadSeconds, Resource::SentBytes]
            .map(|resource| self.find_resume_time(resource, MAX_QUERY_DEBT))
            .into_iter()
            .max()?
    }
}

/// Paces what a connection sends by the budget of its client.
pub(crate) struct PacedTransport<T> {
    transport: T,
    permit: Arc<ConnectionPermit>,
    timer: Pin<Box<Sleep>>,
}

impl<T> PacedTransport<T> {
    pub(crate) fn new(transport: T, permit: Arc<ConnectionPermit>) -> Self {
        Self { transport, permit, timer: Box::pin(sleep_until(Instant::now())) }
    }
}

impl<T: AsyncRead + Unpin> AsyncRead for PacedTransport<T> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.transport).poll_read(context, buffer)
    }
}

impl<T: AsyncWrite + Unpin> AsyncWrite for PacedTransport<T> {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[io::IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let Some(meter) = self.permit.get_meter() else {
            return Pin::new(&mut self.transport).poll_write_vectored(context, slices);
        };
        while let Some(time) = meter.find_resume_time(Resource::SentBytes, MAX_DEBT) {
            self.timer.as_mut().reset(time);
            ready!(self.timer.as_mut().poll(context));
        }
        let bytes = slices.iter().find(|slice| !slice.is_empty()).map_or(&[][..], |slice| slice);
        let bytes = &bytes[..bytes.len().min(MAX_WRITE_BYTES)];
        let written_count = ready!(Pin::new(&mut self.transport).poll_write(context, bytes))?;
        meter.add_debt(Resource::SentBytes, written_count as f64);
        Poll::Ready(Ok(written_count))
    }

    /// Otherwise the HTTP server would copy each body out of its memory reservation.
    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.transport).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.transport).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn members_in_debt_share_the_rate_and_delay_no_other_member() {
        let budgets = Budgets::new(&Limits { remote_thread_percent: 20, ..Limits::default() }, 7);
        let get_meter = |index| Meter::new(Arc::clone(&budgets), Some(BankId::from_devnet_index(index)));
        let compute_debt_s = |index| {
            let (meter, start_time) = (get_meter(index), Instant::now());
            meter.charge_thread_time(Duration::from_secs(100));
            (meter.find_start_time(true).unwrap() + MAX_QUERY_DEBT - start_time).as_secs() / 100 * 100
        };
        assert_eq!([0, 1, 2, 3].map(compute_debt_s), [1000, 1000, 1500, 2000]);
        assert_eq!(get_meter(4).find_start_time(true), None);
    }
}
