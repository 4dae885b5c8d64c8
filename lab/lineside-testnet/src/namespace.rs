//! An unnamed network namespace, and the ways to run something inside it.

use std::fs::{self, File};
use std::io::{self, Write};
use std::panic::resume_unwind;
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::thread::{self, JoinHandle};

use nix::errno::Errno;
use nix::sched::{CloneFlags, setns, unshare};
use nix::unistd::{getegid, geteuid};

use crate::Process;

/// Lets an ordinary user build networks, by moving this process into a user namespace in which it is root.
///
/// The kernel allows that only while a process has one thread, so call it first thing in `main`. Tests cannot; run them
/// under `unshare -Ur` instead. It does nothing for root.
pub fn become_root_in_user_namespace() -> io::Result<()> {
    let (user, group) = (geteuid(), getegid());
    if user.is_root() {
        return Ok(());
    }
    unshare(CloneFlags::CLONE_NEWUSER).map_err(|errno| {
        io::Error::other(format!("this system gives ordinary users no user namespace ({errno}): run as root"))
    })?;
    fs::write("/proc/self/setgroups", "deny")?;
    fs::write("/proc/self/uid_map", format!("0 {user} 1"))?;
    fs::write("/proc/self/gid_map", format!("0 {group} 1"))
}

/// A network namespace. It disappears with the last clone, socket and process that is inside it.
#[derive(Clone, Debug)]
pub struct Namespace(Arc<File>);

impl Namespace {
    /// A namespace that has only a loopback interface.
    pub fn new() -> io::Result<Self> {
        let namespace = Self::empty()?;
        namespace.batch("ip", "link set lo up\n")?;
        Ok(namespace)
    }

    pub(crate) fn empty() -> io::Result<Self> {
        on_a_spare_thread(|| {
            unshare(CloneFlags::CLONE_NEWNET).map_err(|errno| match errno {
                Errno::EPERM => io::Error::new(
                    io::ErrorKind::PermissionDenied,
                    "cannot make a network namespace: run as root, or under `unshare -Ur`",
                ),
                _ => errno.into(),
            })?;
            // IPv6 chatter would show in the port counters, and bridged packets need not visit iptables.
            for (setting, value) in [("ipv6/conf/default/disable_ipv6", "1"), ("bridge/bridge-nf-call-iptables", "0")] {
                match fs::write(format!("/proc/sys/net/{setting}"), value) {
                    Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
                    _ => {}
                }
            }
            Ok(Self(Arc::new(File::open("/proc/thread-self/ns/net")?)))
        })
    }

    /// Runs `work` inside and waits for it. Sockets that it opens and threads that it starts stay inside.
    pub fn run<T: Send>(&self, work: impl FnOnce() -> T + Send) -> T {
        on_a_spare_thread(|| {
            self.enter();
            work()
        })
    }

    /// Starts a thread inside.
    pub fn spawn_thread<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> JoinHandle<T> {
        let namespace = self.clone();
        thread::spawn(move || {
            namespace.enter();
            work()
        })
    }

    /// Starts a process inside, using up `command`.
    pub fn spawn(&self, command: &mut Command) -> io::Result<Process> {
        Process::spawn(command, Some(self.clone()))
    }

    /// Runs a shell script inside and returns what it printed. It stops at the first command that fails.
    pub fn shell(&self, script: &str) -> io::Result<String> {
        self.tool("sh", &["-es"], script)
    }

    /// Feeds lines to `ip` or `tc`: one process, however many lines.
    pub(crate) fn batch(&self, program: &str, lines: &str) -> io::Result<()> {
        self.tool(program, &["-batch", "-"], lines).map(drop)
    }

    pub(crate) fn tool(&self, program: &str, arguments: &[&str], input: &str) -> io::Result<String> {
        // An ordinary user's PATH often lacks the directories that hold the network tools.
        let path = format!("{}:/usr/sbin:/sbin", std::env::var("PATH").unwrap_or_default());
        let mut command = Command::new(program);
        command.args(arguments).env("PATH", path).stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
        let mut child = self.run(|| command.spawn()).map_err(|error| {
            io::Error::new(error.kind(), format!("cannot run `{program}` ({error}): install iproute2 and nftables"))
        })?;
        let mut stdin = child.stdin.take().expect("piped above");
        let output = thread::scope(|scope| {
            // A tool that stops reading has failed, and its own words say why.
            scope.spawn(move || stdin.write_all(input.as_bytes()));
            child.wait_with_output()
        })?;
        if !output.status.success() {
            let complaint = String::from_utf8_lossy(&output.stderr);
            return Err(io::Error::other(format!("`{program}` failed: {}", complaint.trim())));
        }
        Ok(String::from_utf8_lossy(&output.stdout).into_owned())
    }

    /// A path by which the tools that we start can name this namespace.
    pub fn path(&self) -> String {
        format!("/proc/{}/fd/{}", std::process::id(), std::os::fd::AsRawFd::as_raw_fd(&*self.0))
    }

    pub(crate) fn try_enter(&self) -> io::Result<()> {
        Ok(setns(&*self.0, CloneFlags::CLONE_NEWNET)?)
    }

    /// Carrying on outside would put test traffic on the machine's own network, so failure is a panic.
    fn enter(&self) {
        self.try_enter().expect("whoever made a namespace may enter it");
    }
}

/// Namespaces belong to threads, and an ordinary user's thread cannot go back to the one it left.
fn on_a_spare_thread<T: Send>(work: impl FnOnce() -> T + Send) -> T {
    thread::scope(|scope| scope.spawn(work).join().unwrap_or_else(|panic| resume_unwind(panic)))
}
