//! The scheduler's accounts of this process's threads.

use std::{collections::BTreeMap, fs, path::Path};

/// The sums over the running threads of one name.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct ThreadTimes {
    pub thread_count: u32,
    pub busy_ns: u64,
    /// The time for which they were runnable and had no core.
    pub run_queue_ns: u64,
}

/// Returns the times by thread name. The main thread is named `ordering`.
pub(crate) fn read_thread_times() -> BTreeMap<String, ThreadTimes> {
    let mut times = BTreeMap::<_, ThreadTimes>::new();
    let tasks = fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
    for (name, busy_ns, run_queue_ns) in tasks.filter_map(|task| read_task(&task.path())) {
        let sums = times.entry(name).or_default();
        sums.thread_count += 1;
        sums.busy_ns += busy_ns;
        sums.run_queue_ns += run_queue_ns;
    }
    times
}

/// Returns `None` for a thread that has ended.
fn read_task(directory: &Path) -> Option<(String, u64, u64)> {
    let name = match directory.ends_with(std::process::id().to_string()) {
        true => "ordering".into(),
        false => fs::read_to_string(directory.join("comm")).ok()?.trim_end().into(),
    };
    let statistics = fs::read_to_string(directory.join("schedstat")).ok()?;
    let mut fields = statistics.split(' ').map(|field| field.parse().ok());
    Some((name, fields.next()??, fields.next()??))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_busy_time_of_a_thread_grows_under_its_name() {
        let read_times = || {
            let deadline = std::time::Instant::now() + std::time::Duration::from_secs(30);
            loop {
                // Linux can skip a thread in a listing during which another ends, as those of other tests do.
                let times = read_thread_times();
                if times.get("spinning").is_some_and(|spinning| spinning.busy_ns >= 10_000_000) {
                    return times;
                }
                assert!(std::time::Instant::now() < deadline, "the busy time did not grow");
            }
        };
        let times =
            std::thread::Builder::new().name("spinning".into()).spawn(read_times).unwrap().join().unwrap();
        assert_eq!((times["spinning"].thread_count, times["ordering"].thread_count), (1, 1));
    }
}
