//! Tells a mount point without its volume from an ordinary directory, which no property of the directory does.

use std::path::{Path, PathBuf};

/// Resolves the symbolic links in the part of `path` that exists.
fn resolve_links(path: &Path) -> PathBuf {
    let resolve_ancestor =
        |ancestor: &Path| Some(ancestor.canonicalize().ok()?.join(path.strip_prefix(ancestor).ok()?));
    path.ancestors().find_map(resolve_ancestor).unwrap_or_else(|| path.into())
}

fn parse_mount_points(table: &[u8]) -> Vec<PathBuf> {
    let text = String::from_utf8_lossy(table);
    let lines = text.lines().filter(|line| !line.trim_start().starts_with('#'));
    let fields = lines.filter_map(|line| line.split_ascii_whitespace().nth(1));
    fields.map(|field| field.replace(r"\040", " ").replace(r"\011", "\t").into()).collect()
}

/// Returns the innermost of the `configured` mount points around `path`, unless an `active` one is at or beneath it.
pub fn find_unmounted_volume(path: &Path, configured: &[u8], active: &[u8]) -> Option<PathBuf> {
    let (resolved, active) = (resolve_links(path), parse_mount_points(active));
    // Resolving any other mount point could wait for a hung volume.
    let is_ancestor =
        |mount_point: &PathBuf| path.starts_with(mount_point) || resolved.starts_with(mount_point);
    let configured = Vec::from_iter(
        parse_mount_points(configured)
            .into_iter()
            .filter(is_ancestor)
            .map(|mount_point| resolve_links(&mount_point)),
    );
    let is_unmounted = |ancestor: &PathBuf| ancestor.parent().is_some() && !active.contains(ancestor);
    resolved
        .ancestors()
        .map(PathBuf::from)
        .take_while(is_unmounted)
        .find(|ancestor| configured.contains(ancestor))
}

#[test]
fn only_a_configured_mount_point_without_a_volume_is_found() {
    let configured = b"# x /old ext4\nUUID=1 / ext4\n/dev/b\t/mnt/cold\\040store/ xfs\n/dev/c none swap\n";
    let find_volume =
        |path: &str, active: &str| find_unmounted_volume(path.as_ref(), configured, active.as_bytes());
    assert_eq!(find_volume("/mnt/cold store/a/b", "a / ext4\nb /mnt ext4"), Some("/mnt/cold store".into()));
    assert_eq!(find_volume("/mnt/cold store/a/b", r"b /mnt/cold\040store xfs"), None);
    assert_eq!(find_volume("/mnt/cold store/a/b", r"b /mnt/cold\040store/a xfs"), None);
    for path in ["/mnt/cold stores/a", "/old/a", "/a"] {
        assert_eq!(find_volume(path, ""), None);
    }
}
