//! How much memory this process may use. Defaults that are sizes are cut to a share of it, because a failed
//! allocation aborts, and a cgroup that is over its limit is throttled or killed.

use std::ffi::OsStr;
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::{Mutex, PoisonError};

use nix::sys::resource::{Resource, UsageWho, getrlimit, getrusage};
use nix::sys::sysinfo::sysinfo;

use super::PerProcess;

const ADDRESS_LIMIT: &str = "RLIMIT_AS (ulimit -v)";
const CGROUP_LIMIT: &str = "its cgroup's memory limit";

/// The last limits that were read with /proc at hand, and the process's peak resident size then.
static LAST_READING: PerProcess<Mutex<(Vec<MemoryLimit>, usize)>> = PerProcess::unmade();

/// A limit on this process's memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct MemoryLimit {
    pub(crate) bytes: usize,
    /// How much of it is used now, by all that share it. What the kernel can take back, such as cached files, is not.
    pub(crate) used_bytes: usize,
    /// What sets it, for an error message.
    pub(crate) set_by: &'static str,
    /// Whether other processes draw on it too.
    pub(crate) is_shared: bool,
}

impl MemoryLimit {
    fn new(bytes: u64, used_bytes: u64, set_by: &'static str, is_shared: bool) -> Self {
        let [bytes, used_bytes] = [bytes, used_bytes].map(|it| it.try_into().unwrap_or(usize::MAX));
        Self { bytes, used_bytes, set_by, is_shared }
    }

    pub(crate) fn free_bytes(&self) -> usize {
        self.bytes.saturating_sub(self.used_bytes)
    }
}

/// How much more address space the process may map, if that is limited.
pub(crate) fn spare_address_bytes() -> Option<usize> {
    getrlimit(Resource::RLIMIT_AS).ok().filter(|&(soft, _)| soft != libc::RLIM_INFINITY)?;
    memory_limits().iter().find(|it| it.set_by == ADDRESS_LIMIT).map(MemoryLimit::free_bytes)
}

/// The tightest limit. It reads several files, so it is for the opening of a handle.
pub(crate) fn memory_limit() -> MemoryLimit {
    memory_limits().into_iter().min().expect("the list is not empty")
}

/// Each counts a different kind of use.
///
/// A process that has lost /proc, as by `chroot`, is still under the limits that it last read. It adds its own growth
/// since then to their use.
pub(crate) fn memory_limits() -> Vec<MemoryLimit> {
    let peak_bytes = getrusage(UsageWho::RUSAGE_SELF).map_or(0, |it| (it.max_rss() as usize) << 10);
    let status = read_text("/proc/self/status".as_ref());
    let limits = read_limits(&status);
    let mut last = LAST_READING.get().lock().unwrap_or_else(PoisonError::into_inner);
    if !status.is_empty() {
        *last = (limits.clone(), peak_bytes);
        return limits;
    }
    let grown = |it: MemoryLimit, bytes: usize| MemoryLimit { used_bytes: it.used_bytes.saturating_add(bytes), ..it };
    let remembered = last.0.iter().map(|&it| grown(it, peak_bytes.saturating_sub(last.1)));
    let present = limits.into_iter().map(|it| MemoryLimit { used_bytes: it.used_bytes.max(peak_bytes), ..it });
    remembered.chain(present).collect()
}

fn read_limits(status: &str) -> Vec<MemoryLimit> {
    let used = |label| number_after(label, status).unwrap_or(0) << 10;
    let own = [
        (Resource::RLIMIT_AS, "VmSize:", ADDRESS_LIMIT),
        (Resource::RLIMIT_DATA, "VmData:", "RLIMIT_DATA (ulimit -d)"),
    ];
    let own = own.into_iter().filter_map(|(resource, label, set_by)| {
        Some(MemoryLimit::new(getrlimit(resource).ok()?.0, used(label), set_by, false))
    });
    let ram_bytes = sysinfo().map_or(u64::MAX, |it| it.ram_total());
    let is_strict = read_text("/proc/sys/vm/overcommit_memory".as_ref()).trim() == "2";
    let mut shared = host_limits(ram_bytes, &read_text("/proc/meminfo".as_ref()), is_strict);
    let cgroups = fs::read("/proc/self/cgroup").unwrap_or_else(|_| b"0::/".into());
    shared.extend(cgroup_limits("/sys/fs/cgroup".as_ref(), &cgroups, ram_bytes));
    shared.iter_mut().for_each(|it| it.used_bytes = it.used_bytes.max(used("RssAnon:") as usize));
    shared.into_iter().chain(own).collect()
}

/// Its RAM, which is not used up while there is free swap, and what it will promise if it never overcommits.
fn host_limits(ram_bytes: u64, meminfo: &str, is_strict: bool) -> Vec<MemoryLimit> {
    let bytes = |label| number_after(label, meminfo).map(|it| it << 10);
    let available = bytes("MemAvailable:").map(|it| it + bytes("SwapFree:").unwrap_or(0));
    // A container may be shown its own share as the total.
    let ram_bytes = bytes("MemTotal:").map_or(ram_bytes, |it| it.min(ram_bytes));
    let ram =
        MemoryLimit::new(ram_bytes, available.map_or(0, |it| ram_bytes.saturating_sub(it)), "the host's RAM", true);
    let commit = bytes("CommitLimit:").zip(bytes("Committed_AS:")).filter(|_| is_strict);
    let commit = commit.map(|(limit, used)| MemoryLimit::new(limit, used, "the host's CommitLimit", true));
    [ram].into_iter().chain(commit).collect()
}

fn read_text(path: &Path) -> String {
    String::from_utf8_lossy(&fs::read(path).unwrap_or_default()).into_owned()
}

fn number_after(label: &str, text: &str) -> Option<u64> {
    text.lines().find_map(|it| it.strip_prefix(label)?.split_whitespace().next()?.parse().ok())
}

/// The files of a memory cgroup, and the labels in its `memory.stat`. See cgroup-v2.rst in the kernel's documentation.
struct Layout {
    folder: &'static str,
    limits: &'static [(&'static str, &'static str)],
    charged: &'static str,
    anonymous: &'static str,
    /// It includes the next two, which cannot be given back without swap.
    cached: &'static str,
    shared: &'static str,
    locked: &'static str,
}

const VERSION_1: Layout = Layout {
    folder: "memory",
    limits: &[("memory.limit_in_bytes", CGROUP_LIMIT)],
    charged: "memory.usage_in_bytes",
    anonymous: "total_rss ",
    cached: "total_cache ",
    shared: "total_shmem ",
    locked: "total_unevictable ",
};

const VERSION_2: Layout = Layout {
    folder: "",
    limits: &[("memory.max", CGROUP_LIMIT), ("memory.high", "its cgroup's memory limit (memory.high)")],
    charged: "memory.current",
    anonymous: "anon ",
    cached: "file ",
    shared: "shmem ",
    locked: "unevictable ",
};

impl Layout {
    /// All that the cgroup is charged with, its sockets and tmpfs files too, less what the kernel can drop.
    fn used_bytes(&self, folder: &Path) -> u64 {
        let number = |file| read_text(&folder.join(file)).trim().parse().unwrap_or(0u64);
        let statistics = read_text(&folder.join("memory.stat"));
        let bytes = |label| number_after(label, &statistics).unwrap_or(0);
        let cached = bytes(self.cached).saturating_sub(bytes(self.shared) + bytes(self.locked));
        // Version 1 does not say how much of the kernel's memory can be dropped. It is mostly cached directory entries.
        let droppable = cached + bytes("slab_reclaimable ") + number("memory.kmem.usage_in_bytes");
        number(self.charged).saturating_sub(droppable).max(bytes(self.anonymous) + bytes(self.shared))
    }
}

/// An ancestor's limit binds too. In a container the mount's root may be the process's own cgroup, whatever its path.
fn cgroup_limits(mount: &Path, cgroups: &[u8], ram_bytes: u64) -> Vec<MemoryLimit> {
    let mut limits = Vec::new();
    for line in cgroups.split(|&byte| byte == b'\n') {
        let [_, controllers, [b'/', path @ ..]] = Vec::from_iter(line.splitn(3, |&byte| byte == b':'))[..] else {
            continue;
        };
        let layout = match controllers {
            b"" => VERSION_2,
            _ if controllers.split(|&byte| byte == b',').any(|it| it == b"memory") => VERSION_1,
            _ => continue,
        };
        for folder in Path::new(OsStr::from_bytes(path)).ancestors().map(|it| mount.join(layout.folder).join(it)) {
            let read = |&(file, set_by)| Some((read_text(&folder.join(file)).trim().parse().ok()?, set_by));
            // Statistics are dear to read, and version 1 gives a huge number where there is no limit.
            let tightest = layout.limits.iter().filter_map(read).min().filter(|&(bytes, _)| bytes < ram_bytes);
            limits.extend(tightest.map(|(bytes, by)| MemoryLimit::new(bytes, layout.used_bytes(&folder), by, true)));
        }
    }
    limits
}

#[cfg(test)]
mod tests {
    use super::*;

    fn limit_with(files: &[(&str, &str)], cgroups: &str) -> Option<usize> {
        limits_with(files, cgroups).into_iter().map(|it| it.0).min()
    }

    fn limits_with(files: &[(&str, &str)], cgroups: &str) -> Vec<(usize, usize)> {
        let mount = tempfile::tempdir().unwrap();
        for (name, text) in files {
            let path = mount.path().join(name);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, text).unwrap();
        }
        cgroup_limits(mount.path(), cgroups.as_bytes(), u64::MAX).iter().map(|it| (it.bytes, it.used_bytes)).collect()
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

    #[test]
    fn memory_high_is_a_limit() {
        assert_eq!(limit_with(&[("a/memory.max", "900\n"), ("a/memory.high", "500\n")], "0::/a\n"), Some(500));
        assert_eq!(limit_with(&[("a/memory.max", "max\n"), ("a/memory.high", "500\n")], "0::/a\n"), Some(500));
    }

    #[test]
    fn tmpfs_files_and_sockets_count_against_a_cgroup_and_cached_files_do_not() {
        let statistics = "anon 100\nfile 500\nshmem 200\nsock 50\nfile_mapped 9\nslab_reclaimable 30\n";
        let files = [("memory.max", "900\n"), ("memory.current", "680\n"), ("memory.stat", statistics)];
        assert_eq!(limits_with(&files, "0::/\n"), [(900, 350)]);
        let files = [
            ("memory/memory.limit_in_bytes", "900\n"),
            ("memory/memory.usage_in_bytes", "600\n"),
            ("memory/memory.stat", "total_cache 500\ntotal_rss 100\ntotal_shmem 200\n"),
        ];
        assert_eq!(limits_with(&files, "4:memory:/\n"), [(900, 300)]);
    }

    #[test]
    fn the_hosts_memory_is_held_against_what_all_its_processes_use() {
        let meminfo =
            "MemTotal: 100 kB\nMemAvailable: 10 kB\nSwapFree: 5 kB\nCommitLimit: 50 kB\nCommitted_AS: 48 kB\n";
        let free =
            |is_strict| Vec::from_iter(host_limits(1 << 30, meminfo, is_strict).iter().map(|it| it.free_bytes()));
        assert_eq!((free(false), free(true)), (vec![15 << 10], vec![15 << 10, 2 << 10]));
    }

    #[test]
    fn limits_that_were_read_before_a_chroot_still_hold() {
        let (root, before) = (tempfile::tempdir().unwrap(), memory_limits());
        let after = lineside_testnet::Namespace::new().unwrap().run(|| {
            nix::sched::unshare(nix::sched::CloneFlags::CLONE_FS).unwrap();
            nix::unistd::chroot(root.path()).unwrap();
            memory_limits()
        });
        let is_kept = |old: &MemoryLimit| after.iter().any(|it| it.bytes == old.bytes && it.used_bytes > 0);
        assert!(before.iter().all(is_kept), "{before:?} became {after:?}");
    }
}
