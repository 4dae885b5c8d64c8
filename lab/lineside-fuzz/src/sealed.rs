//! Scripts for the envelope: two senders, one receiver, and a host between them that has no key.

use std::net::{Ipv4Addr, SocketAddrV4};
use std::time::Duration;

use arbitrary::{Arbitrary, Unstructured};
use lineside_seal::{Keyring, Opener, Route, Sealer};

use crate::edit::Edit;

#[derive(Arbitrary)]
enum Step<'a> {
    Seal {
        sender: bool,
        route: u8,
        words: &'a [u8],
    },
    /// Seals datagrams that are lost, to move the replay window.
    Skip {
        sender: bool,
        route: u8,
        count: u8,
    },
    Deliver {
        which: u8,
        from_elsewhere: bool,
        edit: Option<Edit>,
    },
    Restart {
        sender: bool,
    },
    Junk(&'a [u8]),
    ReadKeyFile(&'a str),
}

struct Sealed<'a> {
    sender: bool,
    route: Route,
    words: &'a [u8],
    wire: Vec<u8>,
    was_opened: bool,
}

const HERE: SocketAddrV4 = address(2);

const fn address(host: u8) -> SocketAddrV4 {
    SocketAddrV4::new(Ipv4Addr::new(192, 0, 2, host), 4000)
}

fn route_of(number: u8) -> Route {
    if number % 4 < 2 { Route::Group((number % 4).into()) } else { Route::Peer(address(number % 4)) }
}

pub fn run(input: &[u8]) {
    let keys = Keyring::parse(&format!("seal {}", "5a".repeat(32))).unwrap();
    let start = |sender: bool| Sealer::new(&keys, address(sender.into()));
    let (mut sealers, mut opener, mut tape) = ([false, true].map(start), Opener::new(&keys, HERE), Vec::new());
    let mut input = Unstructured::new(input);
    while let (false, Ok(step)) = (input.is_empty(), input.arbitrary()) {
        match step {
            Step::Seal { sender, route, words } => {
                let (route, sealer) = (route_of(route), &mut sealers[usize::from(sender)]);
                tape.push(Sealed { sender, route, words, wire: sealer.seal(route, words), was_opened: false });
            }
            Step::Skip { sender, route, count } => {
                (0..count).for_each(|_| _ = sealers[usize::from(sender)].seal(route_of(route), b""));
            }
            Step::Deliver { which, from_elsewhere, edit } => {
                let Some(sealed) = tape.iter_mut().rev().nth(which.into()) else { continue };
                let (from, mut wire) = (address((sealed.sender ^ from_elsewhere).into()), sealed.wire.clone());
                edit.inspect(|edit| edit.apply(&mut wire));
                if let Ok(words) = opener.open(Duration::ZERO, from, &wire) {
                    assert!(wire == sealed.wire && words == sealed.words && !from_elsewhere && !sealed.was_opened);
                    assert!(matches!(sealed.route, Route::Group(_) | Route::Peer(HERE)));
                    sealed.was_opened = true;
                }
            }
            Step::Restart { sender } => sealers[usize::from(sender)] = start(sender),
            Step::Junk(bytes) => assert!(opener.open(Duration::ZERO, address(0), bytes).is_err()),
            Step::ReadKeyFile(text) => {
                _ = Keyring::parse(text).map(|ring| assert_eq!(Keyring::parse(&ring.to_secret_text()), Ok(ring)));
            }
        }
    }
}
