//! What the library adds to the state machines of request and reply: its sockets, threads and locks.

use std::pin::Pin;
use std::sync::{Arc, mpsc};
use std::task::{Context, Wake, Waker};
use std::time::Duration;

use lineside::{Answer, Caller, Config, Publisher, Reason};
use lineside_testnet::{Network, PATIENCE};

fn config() -> Config {
    Config { close_linger: Some(Duration::ZERO), ..Config::default() }
}

/// An executor that runs its task at once, which here starts another call.
struct Inline(Caller, mpsc::Sender<()>);

impl Wake for Inline {
    fn wake(self: Arc<Self>) {
        drop(self.0.start("route.north", b"R19", PATIENCE));
        _ = self.1.send(());
    }
}

#[test]
fn a_waker_may_start_another_call() {
    let (network, (sender, has_run)) = (Network::with_hosts(1).unwrap(), mpsc::channel());
    let (caller, publisher) =
        network.host(0).run(|| (Caller::open(&config()).unwrap(), Publisher::open(&config(), "box").unwrap()));
    let (executor, server) =
        (Arc::new(Inline(caller, sender)), network.host(0).run(|| publisher.serve("route.*").unwrap()));
    let mut call = executor.0.start("route.north", b"R17", PATIENCE).unwrap();
    assert!(Pin::new(&mut call).poll(&mut Context::from_waker(&Waker::from(executor.clone()))).is_pending());
    server.receive(PATIENCE).unwrap().unwrap().reply(b"set").unwrap();
    // With a deadlock, a drop would wait for ever.
    let handles = std::mem::ManuallyDrop::new((call, executor));
    has_run.recv_timeout(PATIENCE).unwrap();
    drop(std::mem::ManuallyDrop::into_inner(handles));
}

#[test]
fn an_idle_caller_keeps_up_with_the_offers_of_many_servers() {
    let network = Network::with_hosts(2).unwrap();
    let (feeds, desk) = (network.host(0), network.host(1));
    let config = config();
    let caller = desk.run(|| Caller::open(&config)).unwrap();
    let publisher = feeds.run(|| Publisher::open(&config, "box")).unwrap();
    let _servers = feeds.run(|| Vec::from_iter((0..100).map(|n| publisher.serve(&format!("route.{n}")).unwrap())));
    std::thread::sleep(Duration::from_secs(8));
    let _rival = feeds.run(|| publisher.serve("route.0")).unwrap();
    std::thread::sleep(Duration::from_secs(1));
    assert_eq!(caller.request("route.0", b"R17", PATIENCE).unwrap(), Answer::NotDelivered(Reason::Ambiguous));
}
