//! Child processes that cannot outlive us.

use std::io;
use std::ops::{Deref, DerefMut};
use std::os::unix::process::CommandExt;
use std::process::{Child, Command};
use std::sync::{LazyLock, mpsc};
use std::{mem, thread};

use nix::sys::prctl::set_pdeathsig;
use nix::sys::signal::{Signal, kill};
use nix::unistd::{Pid, getpid, getppid};

use crate::Namespace;

/// A child that is killed when this is dropped, and when its parent dies, however that happens.
#[derive(Debug)]
pub struct Process(Child);

impl Process {
    /// Starts `command`, using it up, inside `namespace` or else where we are.
    pub fn spawn(command: &mut Command, namespace: Option<Namespace>) -> io::Result<Self> {
        let mut command = mem::replace(command, Command::new(""));
        let parent = getpid();
        let before_exec = move || {
            set_pdeathsig(Signal::SIGKILL)?;
            if getppid() != parent {
                return Err(io::ErrorKind::BrokenPipe.into());
            }
            namespace.as_ref().map_or(Ok(()), Namespace::try_enter)
        };
        // SAFETY: between fork and exec the closure only makes system calls; it neither allocates nor locks.
        unsafe { command.pre_exec(before_exec) };
        let (reply, child) = mpsc::channel();
        SPAWNER.send((command, reply)).expect("the spawner never ends");
        child.recv().expect("the spawner always replies").map(Self)
    }

    /// SIGSTOP.
    pub fn pause(&mut self) -> io::Result<()> {
        self.signal(Signal::SIGSTOP)
    }

    /// SIGCONT.
    pub fn resume(&mut self) -> io::Result<()> {
        self.signal(Signal::SIGCONT)
    }

    /// SIGTERM.
    pub fn terminate(&mut self) -> io::Result<()> {
        self.signal(Signal::SIGTERM)
    }

    /// SIGKILL, then waits until the process is gone.
    pub fn crash(&mut self) -> io::Result<()> {
        self.0.kill()?;
        self.0.wait().map(drop)
    }

    fn signal(&mut self, signal: Signal) -> io::Result<()> {
        // Once a child has been reaped its id may be someone else's.
        if let Some(status) = self.0.try_wait()? {
            return Err(io::Error::other(format!("the process has already ended ({status})")));
        }
        Ok(kill(Pid::from_raw(self.0.id() as i32), signal)?)
    }
}

impl Deref for Process {
    type Target = Child;

    fn deref(&self) -> &Child {
        &self.0
    }
}

impl DerefMut for Process {
    fn deref_mut(&mut self) -> &mut Child {
        &mut self.0
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _already_gone = self.crash();
    }
}

type Request = (Command, mpsc::Sender<io::Result<Child>>);

/// The kernel sends the parent-death signal when the *thread* that forked ends, so one lasting thread does all forking.
static SPAWNER: LazyLock<mpsc::Sender<Request>> = LazyLock::new(|| {
    let (sender, requests) = mpsc::channel::<Request>();
    thread::spawn(move || {
        for (mut command, reply) in requests {
            let _caller_is_waiting = reply.send(command.spawn());
        }
    });
    sender
});
