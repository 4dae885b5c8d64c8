//! A subscriber does not go on from the state in which a panic has left it.

use std::io;
use std::net::SocketAddrV4;
use std::os::fd::{AsFd, BorrowedFd};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use lineside::transport::{self, Datagram, Group, Transport};
use lineside::{Config, Subscriber};
use lineside_testnet::Namespace;

/// Panics in the first read after it is told to.
struct Faulty(Box<dyn Transport>, Arc<AtomicBool>);

impl AsFd for Faulty {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

impl Transport for Faulty {
    fn receive(&mut self, deliver: &mut dyn FnMut(SocketAddrV4, &[u8])) -> io::Result<usize> {
        assert!(!self.1.swap(false, SeqCst), "this panic is the test's own");
        self.0.receive(deliver)
    }

    fn local_address(&self) -> SocketAddrV4 {
        self.0.local_address()
    }

    fn send(&mut self, batch: &[Datagram<'_>]) {
        self.0.send(batch);
    }

    fn join(&mut self, group: Group) -> io::Result<()> {
        self.0.join(group)
    }

    fn leave(&mut self, group: Group) -> io::Result<()> {
        self.0.leave(group)
    }
}

#[test]
fn every_poll_fails_after_a_panic_on_either_thread() {
    Namespace::new().unwrap().run(|| {
        let (config, is_armed) = (Config { interface: Some("lo".into()), ..Config::default() }, Arc::default());
        let faulty = Faulty(transport::open_for_subscriber(&config).unwrap(), Arc::clone(&is_armed));
        let mut subscriber = Subscriber::with_transport(&config, faulty).unwrap();
        is_armed.store(true, SeqCst);
        while is_armed.load(SeqCst) {
            _ = catch_unwind(AssertUnwindSafe(|| subscriber.poll(Duration::from_millis(10)).is_ok()));
        }
        let error = subscriber.poll(Duration::ZERO).err().expect("the poll went on");
        assert!(error.to_string().contains("an earlier call panicked"), "{error}");
    });
}
