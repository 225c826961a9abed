//! The memory, CPU time and disk space of processes on this host, from /proc.

use std::{collections::BTreeMap, fs, path::Path};

use super::Cluster;

#[derive(Clone, Copy, Debug)]
pub struct ProcessSample {
    pub pid: u32,
    pub cpu_seconds: f64,
    pub resident_bytes: u64,
    pub peak_resident_bytes: u64,
    pub written_bytes: u64,
}

/// Returns `None` if the process has ended.
pub fn sample_process(pid: u32) -> Option<ProcessSample> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    // After the command name, utime and stime are the 12th and 13th fields.
    let times = stat.rsplit_once(')')?.1.split_whitespace().skip(11).take(2);
    let tick_count: u64 = times.map(|field| field.parse::<u64>().ok()).sum::<Option<_>>()?;
    let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    let find_bytes = |name| {
        let value = status.lines().find_map(|line| line.strip_prefix(name))?;
        Some(1024 * value.split_whitespace().next()?.parse::<u64>().ok()?)
    };
    let io = fs::read_to_string(format!("/proc/{pid}/io")).unwrap_or_default();
    let written_bytes = io.lines().find_map(|line| line.strip_prefix("write_bytes: ")?.parse().ok());
    Some(ProcessSample {
        written_bytes: written_bytes.unwrap_or(0),
        pid,
        cpu_seconds: tick_count as f64 / rustix::param::clock_ticks_per_second() as f64,
        resident_bytes: find_bytes("VmRSS:")?,
        peak_resident_bytes: find_bytes("VmHWM:")?,
    })
}

/// Returns the allocated bytes under `path`. Files that vanish meanwhile count as empty.
fn measure_path(path: &Path) -> u64 {
    use std::os::unix::fs::MetadataExt;
    match fs::read_dir(path) {
        Ok(entries) => entries.flatten().map(|entry| measure_path(&entry.path())).sum(),
        Err(_) => fs::metadata(path).map_or(0, |metadata| 512 * metadata.blocks()),
    }
}

impl Cluster {
    /// Returns the pids of the driven banks' nodes that run on this host. A node that was started by
    /// other means is recognized by the path of its node.toml among its arguments.
    pub fn find_pids(&self) -> BTreeMap<usize, u32> {
        if self.is_local {
            return self
                .banks
                .iter()
                .filter_map(|&bank| Some((bank, self.get_node(bank).get_pid()?)))
                .collect();
        }
        let find_bank = |entry: fs::DirEntry| {
            let pid = entry.file_name().to_str()?.parse().ok()?;
            let command_line = fs::read_to_string(entry.path().join("cmdline")).ok()?;
            let mut arguments = command_line.split('\0').skip(1);
            arguments.next().filter(|subcommand| *subcommand == "node")?;
            let path = Path::new(arguments.find(|argument| argument.ends_with("node.toml"))?);
            let bank = self.find_index(path.parent()?.file_name()?.to_str()?.parse().ok()?)?;
            self.banks.contains(&bank).then_some((bank, pid))
        };
        fs::read_dir("/proc").into_iter().flatten().flatten().filter_map(find_bank).collect()
    }

    /// Returns the size of each file and directory in the node's data directory.
    pub fn measure_disk(&self, bank: usize) -> BTreeMap<String, u64> {
        let entries = fs::read_dir(self.get_node(bank).get_data_directory()).into_iter().flatten().flatten();
        entries
            .map(|entry| (entry.file_name().to_string_lossy().into(), measure_path(&entry.path())))
            .collect()
    }
}
