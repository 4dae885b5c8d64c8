//! How much memory this process may use. Defaults that are sizes are cut to a share of it, because a failed
//! allocation aborts, and a cgroup that is over its limit is killed.

use std::fs;
use std::path::Path;

use nix::sys::resource::{Resource, getrlimit};
use nix::sys::sysinfo::sysinfo;

/// A limit on this process's memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct MemoryLimit {
    pub(crate) bytes: usize,
    /// How much of it this process uses now.
    pub(crate) used_bytes: usize,
    /// What sets it, for an error message.
    pub(crate) set_by: &'static str,
}

/// The tightest limit. It reads several files, so it is for the opening of a handle.
pub(crate) fn memory_limit() -> MemoryLimit {
    memory_limits().into_iter().min().expect("the list is not empty")
}

/// Each counts a different kind of use.
pub(crate) fn memory_limits() -> [MemoryLimit; 4] {
    let soft = |resource| getrlimit(resource).ok().map(|(soft, _)| soft);
    let read = |path| String::from_utf8_lossy(&fs::read(path).unwrap_or_default()).into_owned();
    let (cgroups, status) = (read("/proc/self/cgroup"), read("/proc/self/status"));
    let kibibytes =
        |label| status.lines().find_map(|it| it.strip_prefix(label)?.split_whitespace().next()?.parse().ok());
    [
        (sysinfo().ok().map(|it| it.ram_total()), "RssAnon:", "the host's RAM"),
        (soft(Resource::RLIMIT_AS), "VmSize:", "RLIMIT_AS (ulimit -v)"),
        (soft(Resource::RLIMIT_DATA), "VmData:", "RLIMIT_DATA (ulimit -d)"),
        (cgroup_limit(Path::new("/sys/fs/cgroup"), &cgroups), "RssAnon:", "its cgroup's memory limit"),
    ]
    .map(|(bytes, label, set_by)| MemoryLimit {
        bytes: bytes.and_then(|it| it.try_into().ok()).unwrap_or(usize::MAX),
        used_bytes: kibibytes(label).unwrap_or(0usize) << 10,
        set_by,
    })
}

/// An ancestor's limit binds too. In a container the mount's root may be the process's own cgroup, whatever its path.
fn cgroup_limit(mount: &Path, cgroups: &str) -> Option<u64> {
    let files = cgroups.lines().filter_map(|line| {
        let (controllers, path) = line.split_once(':')?.1.split_once(":/")?;
        let (root, file) = match controllers {
            "" => (mount.to_owned(), "memory.max"),
            _ if controllers.split(',').any(|it| it == "memory") => (mount.join("memory"), "memory.limit_in_bytes"),
            _ => return None,
        };
        Some(Path::new(path).ancestors().map(move |cgroup| root.join(cgroup).join(file)))
    });
    files.flatten().filter_map(|file| fs::read_to_string(file).ok()?.trim().parse().ok()).min()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn limit_with(files: &[(&str, &str)], cgroups: &str) -> Option<u64> {
        let mount = tempfile::tempdir().unwrap();
        for (name, text) in files {
            let path = mount.path().join(name);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, text).unwrap();
        }
        cgroup_limit(mount.path(), cgroups)
    }

    #[test]
    fn the_tightest_limit_of_a_cgroup_and_its_ancestors_counts() {
        let files = [("a/b/c/memory.max", "max\n"), ("a/b/memory.max", "900\n"), ("a/memory.max", "500\n")];
        assert_eq!(limit_with(&files, "0::/a/b/c\n"), Some(500));
        assert_eq!(limit_with(&files, "0::/elsewhere\n"), None);
    }

    #[test]
    fn a_version_1_container_finds_its_limit_at_the_root_of_the_mount() {
        let files = [("memory/memory.limit_in_bytes", "700\n")];
        assert_eq!(limit_with(&files, "5:cpu:/docker/1f\n4:memory:/docker/1f\n0::/\n"), Some(700));
    }

    #[test]
    fn the_limit_is_never_more_than_the_hosts_ram() {
        assert!((1..=sysinfo().unwrap().ram_total()).contains(&(memory_limit().bytes as u64)));
    }
}
