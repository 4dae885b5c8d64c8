//! Where the publisher is. Any heartbeat can claim an address, and only an answer proves it.

use std::net::SocketAddrV4;
use std::time::Duration;

use rand::Rng;

use super::parts::Contact;
use crate::wire::Tag;

impl Contact {
    /// Where its datagrams have really come from, while it was known by this address. The two may be the same.
    pub fn heard_from(&self, name: SocketAddrV4) -> [SocketAddrV4; 2] {
        let proven = self.proven_aliases.filter(|_| self.answered_from == Some(name));
        self.aliases.filter(|_| self.address == name).or(proven).unwrap_or([name; 2])
    }

    pub fn aliases(&self) -> &[SocketAddrV4] {
        self.aliases.as_slice().as_flattened()
    }

    /// Whoever is known by its address is heard from these. Says whether that is news of this epoch. If it shares none
    /// with those before, another process has taken the name.
    pub fn note_aliases(&mut self, addresses: [SocketAddrV4; 2]) -> bool {
        let is_news = self.aliases.is_none_or(|old| old != addresses && old.iter().any(|it| addresses.contains(it)));
        if is_news {
            self.aliases = Some(addresses);
            if self.answered_from == Some(self.address) {
                self.proven_aliases = self.aliases;
            }
        }
        is_news
    }

    /// Where it has answered from, on each LAN that it is heard by.
    pub fn proven_addresses(&self) -> impl Iterator<Item = SocketAddrV4> + use<> {
        let distinct =
            |[first, second]: [SocketAddrV4; 2]| [first].into_iter().chain((second != first).then_some(second));
        self.answered_from.filter(|_| self.has_token()).map(|name| self.heard_from(name)).into_iter().flat_map(distinct)
    }

    /// The latest heartbeat moves the address, and any from the address that has answered moves it back.
    pub fn hear_from(&mut self, address: SocketAddrV4, uptime: Duration, rng: &mut impl Rng) {
        if uptime > self.uptime || self.answered_from == Some(address) {
            self.move_to(address, rng);
        }
    }

    /// Gives up an address that has only been claimed.
    pub fn fall_back(&mut self, rng: &mut impl Rng) {
        self.move_to(self.answered_from.unwrap_or(self.address), rng);
    }

    /// A nonce is good for one address, so an answer proves the one that it was sent to.
    fn move_to(&mut self, address: SocketAddrV4, rng: &mut impl Rng) {
        if std::mem::replace(&mut self.address, address) != address {
            self.nonce = Tag(rng.random());
            self.aliases = self.proven_aliases.filter(|_| self.answered_from == Some(address));
        }
    }
}
