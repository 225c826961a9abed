//! Nodes with an archive, on real volumes in a private mount namespace.

use std::{
    fs,
    path::{Path, PathBuf},
    process::Command,
};

use meridel_devnet::{Devnet, Node};
use meridel_storage::DiskStore;

use crate::harness::{
    PROGRAM, READY_TIMEOUT, Workspace, get_bank, get_config, report_skipped_test, wait_until,
};

const NAMESPACE_VARIABLE: &str = "MERIDEL_TEST_IN_MOUNT_NAMESPACE";
const SEGMENT_PAGE_COUNT: u64 = 2048;
/// Holds the log and fewer than five segments of 8 MiB.
const DATA_VOLUME_OPTIONS: &str = "size=40m,mode=700";
const NODE_CONFIG: &str = "--node-config banks/B004ZZT0/node.toml";

/// Repeats the calling test in a new mount namespace, where it runs `test`.
fn run_in_mount_namespace(test: fn(&Fixture)) {
    if std::env::var_os(NAMESPACE_VARIABLE).is_some() {
        return test(&Fixture::create());
    }
    let build_command = || {
        let mut command = Command::new("unshare");
        command.arg("--mount").args((!rustix::process::geteuid().is_root()).then_some("--map-root-user"));
        command
    };
    if !build_command().arg("true").status().unwrap().success() {
        return report_skipped_test("this user can create no mount namespace");
    }
    // The test cannot delete its mount points.
    let directory = tempfile::tempdir().unwrap();
    let output = build_command()
        .arg(std::env::current_exe().unwrap())
        .args(["--exact", std::thread::current().name().unwrap()])
        .env(NAMESPACE_VARIABLE, "1")
        .env("TMPDIR", directory.path())
        .output()
        .unwrap();
    let stdout = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success() && stdout.contains(" 1 passed"), "{stdout}");
}

fn mount_volume(options: &[&str], source: &Path, mount_point: &Path) {
    assert!(Command::new("mount").args(options).args([source, mount_point]).status().unwrap().success());
}

/// Four voters. The last has a small data volume and small segments.
struct Fixture {
    devnet: Devnet,
    workspace: Workspace,
}

impl Fixture {
    fn create() -> Self {
        let workspace = Workspace::new();
        let devnet = workspace.create_cluster(4);
        let (node, chain_id) = (devnet.get_node(3), devnet.get_genesis().compute_chain_id());
        let data_directory = node.get_data_directory();
        mount_volume(
            &["--types", "tmpfs", "--options", DATA_VOLUME_OPTIONS],
            "tmpfs".as_ref(),
            &data_directory,
        );
        DiskStore::create_with_segment_pages(&data_directory, chain_id, get_bank(3), SEGMENT_PAGE_COUNT)
            .unwrap();
        node.update_config(|config| config.storage.checkpoint_interval_bytes = 2 << 20).unwrap();
        fs::create_dir(workspace.get_path("archive")).unwrap();
        Self { devnet, workspace }
    }

    fn get_node(&self) -> &Node {
        self.devnet.get_node(3)
    }

    fn start_cluster(&self) {
        self.devnet.start_all(Path::new(PROGRAM)).unwrap();
        self.devnet.wait_until_ready(READY_TIMEOUT).unwrap();
    }

    fn start_node(&self) {
        self.get_node().start().unwrap();
        self.get_node().wait_until_ready(READY_TIMEOUT).unwrap();
    }

    /// Returns the node's directory in the archive, which it does not create.
    fn configure_archive(&self) -> PathBuf {
        let update_config = |config: &mut meridel_node::NodeConfig| {
            config.storage.archive_directory = Some(self.workspace.get_path("archive"));
            config.storage.local_segment_count = 0;
        };
        self.get_node().update_config(update_config).unwrap();
        let storage = self.get_node().read_config().unwrap().storage;
        storage.get_archive_path(get_bank(3), self.devnet.get_genesis().compute_chain_id()).unwrap()
    }

    /// Adds entries of 0.8 MB each.
    fn pay_until(&self, condition: impl Fn() -> bool) {
        wait_until(|| {
            let batch_id = rand::random::<u64>();
            let rows = (0..5000).map(|index| format!("B002ZZT0,EUR,0.01,{batch_id:070}{index:070}\n"));
            let header = String::from("creditor,currency,amount,reference\n");
            self.workspace.write_file("large.csv", header + &rows.collect::<String>());
            let (config, date) = (get_config(0), self.workspace.date);
            self.workspace
                .run_text(&format!("submit large.csv {config} --batch-id b{batch_id} --date {date}"));
            condition()
        });
    }

    fn fetch_metrics(&self) -> String {
        let url = format!("http://{}/metrics", self.get_node().get_member().addresses.http);
        ureq::get(url).call().unwrap().body_mut().read_to_string().unwrap()
    }
}

fn has_segment(directory: &Path, segment: u64) -> bool {
    directory.join(format!("entries-{segment:012}")).exists()
}

#[test]
fn an_archive_relieves_a_full_data_volume() {
    run_in_mount_namespace(|fixture| {
        let node = fixture.get_node();
        fixture.start_cluster();
        fixture.pay_until(|| !node.is_running());
        assert!(fs::read_to_string(node.get_log_path()).unwrap().contains("No space left"));
        let archive_path = fixture.configure_archive();
        fs::create_dir(&archive_path).unwrap();
        fixture.start_node();
        assert!(has_segment(&archive_path, 0));
    });
}

#[test]
fn a_backup_that_exceeds_the_data_volume_is_restored_with_the_archive() {
    run_in_mount_namespace(|fixture| {
        let (node, workspace, archive_path) =
            (fixture.get_node(), &fixture.workspace, fixture.configure_archive());
        fs::create_dir(&archive_path).unwrap();
        fixture.start_cluster();
        fixture.pay_until(|| has_segment(&archive_path, 5));
        workspace.run_text(&format!("backup {NODE_CONFIG} --output-directory backup"));
        for is_archive_lost in [false, true] {
            node.stop().unwrap();
            for path in fs::read_dir(node.get_data_directory()).unwrap().map(|entry| entry.unwrap().path()) {
                if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) }.unwrap();
            }
            let restore = format!("restore {NODE_CONFIG} --backup-directory backup");
            if is_archive_lost {
                fs::remove_dir_all(&archive_path).unwrap();
                workspace.run_failing(&restore, &format!("{} is missing", archive_path.display()));
                fs::create_dir(&archive_path).unwrap();
            }
            workspace.run_text(&restore);
            fixture.start_node();
        }
    });
}

#[test]
fn segments_stay_local_and_the_directory_is_reported_until_the_archive_is_mounted() {
    run_in_mount_namespace(|fixture| {
        let (node, workspace, archive_path) =
            (fixture.get_node(), &fixture.workspace, fixture.configure_archive());
        let (mount_point, volume) = (workspace.get_path("archive"), workspace.get_path("volume"));
        // systemd does this for `ReadWritePaths=`.
        mount_volume(&["--bind"], &mount_point, &mount_point);
        fixture.start_cluster();
        fixture.pay_until(|| has_segment(&node.get_data_directory().join("history"), 2));
        assert_eq!(fs::read_dir(&mount_point).unwrap().count(), 0);
        let path = archive_path.display();
        let format_sample =
            |value| format!("meridel_directory_missing{{directory=\"archive\",path=\"{path}\"}} {value}");
        wait_until(|| fixture.fetch_metrics().contains(&format_sample(1)));
        let doctor = format!("doctor {} {NODE_CONFIG}", get_config(3));
        let report = String::from_utf8(workspace.run_command(&doctor).stdout).unwrap();
        assert!(report.contains(&format!("warning archive: {path} is missing")), "{report}");

        fs::create_dir(&volume).unwrap();
        mount_volume(&["--bind"], &volume, &mount_point);
        fixture.pay_until(|| has_segment(&archive_path, 1));
        wait_until(|| fixture.fetch_metrics().contains(&format_sample(0)));
        node.stop().unwrap();
        fixture.start_node();
    });
}
