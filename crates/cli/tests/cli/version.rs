//! pip skips a wheel whose version is installed, so each release needs its own, and one in every file.

use crate::harness::Workspace;

#[test]
fn the_program_the_wheel_and_the_documents_have_one_new_version() {
    let headings =
        include_str!("../../../../CHANGELOG.md").lines().filter_map(|line| line.strip_prefix("## "));
    let versions: Vec<&str> = headings.collect();
    let (version, earlier_versions) = versions.split_first().unwrap();
    assert!(!earlier_versions.contains(version), "{versions:?}");
    assert_eq!(Workspace::new().run_text("--version").trim(), format!("meridel {version}"));
    assert!(
        include_str!("../../../../python/pyproject.toml").contains(&format!("\nversion = \"{version}\"\n"))
    );
    assert!(include_str!("../../../../README.md").contains(&format!("meridel-{version}-py3-none-any.whl")));
}
