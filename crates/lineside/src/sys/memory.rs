//! How much memory this process may use. Defaults that are sizes are cut to a share of it, because a failed
//! allocation aborts, and a cgroup that is over its limit is killed.

use std::fs;
use std::path::Path;

use nix::sys::resource::{Resource, getrlimit};
use nix::sys::sysinfo::sysinfo;

const ADDRESS_LIMIT: &str = "RLIMIT_AS (ulimit -v)";

/// A limit on this process's memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct MemoryLimit {
    pub(crate) bytes: usize,
    /// How much of it is used now: by this process, or by all in its cgroup.
    pub(crate) used_bytes: usize,
    /// What sets it, for an error message.
    pub(crate) set_by: &'static str,
}

/// How much more address space the process may map, if that is limited.
pub(crate) fn spare_address_bytes() -> Option<usize> {
    getrlimit(Resource::RLIMIT_AS).ok().filter(|&(soft, _)| soft != libc::RLIM_INFINITY)?;
    memory_limits().into_iter().find(|it| it.set_by == ADDRESS_LIMIT).map(|it| it.bytes.saturating_sub(it.used_bytes))
}

/// The tightest limit. It reads several files, so it is for the opening of a handle.
pub(crate) fn memory_limit() -> MemoryLimit {
    memory_limits().into_iter().min().expect("the list is not empty")
}

/// Each counts a different kind of use.
pub(crate) fn memory_limits() -> Vec<MemoryLimit> {
    let soft = |resource| getrlimit(resource).ok().map(|(soft, _)| soft);
    let read = |path| String::from_utf8_lossy(&fs::read(path).unwrap_or_default()).into_owned();
    let (cgroups, status) = (read("/proc/self/cgroup"), read("/proc/self/status"));
    let used = |label| number_after(label, &status).unwrap_or(0) << 10;
    let own = [
        (sysinfo().ok().map(|it| it.ram_total()), used("RssAnon:"), "the host's RAM"),
        (soft(Resource::RLIMIT_AS), used("VmSize:"), ADDRESS_LIMIT),
        (soft(Resource::RLIMIT_DATA), used("VmData:"), "RLIMIT_DATA (ulimit -d)"),
    ];
    let shared = cgroup_limits(Path::new("/sys/fs/cgroup"), &cgroups)
        .map(|(bytes, used_bytes)| (Some(bytes), used_bytes.max(used("RssAnon:")), "its cgroup's memory limit"));
    Vec::from_iter(own.into_iter().chain(shared).map(|(bytes, used_bytes, set_by)| MemoryLimit {
        bytes: bytes.and_then(|it| it.try_into().ok()).unwrap_or(usize::MAX),
        used_bytes,
        set_by,
    }))
}

fn number_after(label: &str, text: &str) -> Option<usize> {
    text.lines().find_map(|it| it.strip_prefix(label)?.split_whitespace().next()?.parse().ok())
}

/// Each limit, with the anonymous memory of all the processes under it. An ancestor's limit binds too. In a container
/// the mount's root may be the process's own cgroup, whatever its path.
fn cgroup_limits(mount: &Path, cgroups: &str) -> impl Iterator<Item = (u64, usize)> {
    let folders = cgroups.lines().filter_map(move |line| {
        let (controllers, path) = line.split_once(':')?.1.split_once(":/")?;
        let (root, file, label) = match controllers {
            "" => (mount.to_owned(), "memory.max", "anon "),
            _ if controllers.split(',').any(|it| it == "memory") => {
                (mount.join("memory"), "memory.limit_in_bytes", "total_rss ")
            }
            _ => return None,
        };
        Some(Path::new(path).ancestors().map(move |cgroup| (root.join(cgroup), file, label)))
    });
    folders.flatten().filter_map(|(folder, file, label)| {
        let read = |file| fs::read_to_string(folder.join(file)).unwrap_or_default();
        Some((read(file).trim().parse().ok()?, number_after(label, &read("memory.stat")).unwrap_or(0)))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn limit_with(files: &[(&str, &str)], cgroups: &str) -> Option<u64> {
        limits_with(files, cgroups).into_iter().map(|it| it.0).min()
    }

    fn limits_with(files: &[(&str, &str)], cgroups: &str) -> Vec<(u64, usize)> {
        let mount = tempfile::tempdir().unwrap();
        for (name, text) in files {
            let path = mount.path().join(name);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, text).unwrap();
        }
        cgroup_limits(mount.path(), cgroups).collect()
    }

    #[test]
    fn a_cgroups_limit_is_held_against_what_all_its_processes_use() {
        let files = [("a/memory.max", "500\n"), ("a/memory.stat", "anon_thp 7\nanon 450\nfile 40\n")];
        assert_eq!(limits_with(&files, "0::/a/b\n"), [(500, 450)]);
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
