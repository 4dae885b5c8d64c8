//! What the library adds to the state machines: a member's standing, closes and futures.

use std::pin::pin;
use std::sync::{Arc, mpsc};
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use lineside::{Answer, Caller, Config, Error, Publisher, Reason, Role, Server};
use lineside_testnet::Namespace;

const LONG: Duration = Duration::from_secs(60);

fn alone(test: impl FnOnce(&Config) + Send) {
    let mut config = Config { close_linger: Some(Duration::ZERO), ..Config::default() };
    config.set("interface", "lo").unwrap();
    Namespace::new().unwrap().run(|| test(&config));
}

fn answer_one(server: &Server) {
    server.receive(LONG).unwrap().unwrap().reply(b"set").unwrap();
}

#[test]
fn a_member_is_asked_only_while_it_is_level_with_its_source() {
    alone(|config| {
        let open = |member| Publisher::open_as(config, "feed", Role::member(member, 1, LONG * 10)).unwrap();
        let (members, caller) = (["a", "b"].map(open), Caller::open(config).unwrap());
        let servers = members.each_ref().map(|it| it.serve("route").unwrap());
        let refused = || caller.request("route", b"", LONG / 60).unwrap() == Answer::NotDelivered(Reason::NoServer);
        for (member, name) in [(1, "feed/b"), (0, "feed/a")] {
            // One that has just lost its source may yet take a request, and leave it to expire.
            assert!((0..60).any(|_| refused()));
            members[member].resume_after(0).unwrap();
            members[member].alive().unwrap();
            let call = caller.start("route", b"", LONG).unwrap();
            answer_one(&servers[member]);
            assert!(matches!(call.wait(), Answer::Reply(reply) if &*reply.publisher == name));
            members[member].source_gone().unwrap();
        }
    });
}

#[test]
fn a_close_lets_a_successor_take_what_waits_and_a_call_can_be_awaited() {
    struct Bell(mpsc::Sender<()>);
    impl Wake for Bell {
        fn wake(self: Arc<Self>) {
            _ = self.0.send(());
        }
    }
    alone(|config| {
        let (old, caller) = (Publisher::open(config, "box").unwrap(), Caller::open(config).unwrap());
        let (server, (bell, rings)) = (old.serve("route").unwrap(), mpsc::channel());
        let calls = [(); 2].map(|()| caller.start("route", b"", LONG).unwrap());
        answer_one(&server);
        caller.close();
        assert!(matches!(caller.request("route", b"", LONG), Err(Error::Closed { .. })));
        let old_epoch = old.epoch();
        server.close();
        old.close().unwrap();
        assert!(matches!(server.receive(LONG), Err(Error::Closed { .. })));

        let new = Publisher::open(config, "box").unwrap();
        let server = new.serve("route").unwrap();
        std::thread::scope(|scope| {
            scope.spawn(|| answer_one(&server));
            let waker = Waker::from(Arc::new(Bell(bell)));
            let epochs = calls.map(|call| {
                let mut call = pin!(call);
                loop {
                    match call.as_mut().poll(&mut Context::from_waker(&waker)) {
                        Poll::Ready(Answer::Reply(reply)) => return reply.epoch,
                        Poll::Ready(other) => panic!("{other:?}"),
                        Poll::Pending => rings.recv_timeout(LONG).unwrap(),
                    }
                }
            });
            assert!(epochs.contains(&old_epoch) && epochs.contains(&new.epoch()));
        });
    });
}
