//! Which of the addresses in a peer's label a publisher believes, on a bus with no key.
//!
//! Anyone can forge a label as from a desk, and name their own address in it. So the addresses that a peer came with are
//! believed, and any other only once the peer has confirmed it, in answer to a nonce that was not sent there.

use std::net::SocketAddrV4;

use rand::Rng;

use super::label::ABSENT;
use super::supervision::Claim;

/// In reviews. By then a peer that receives at its old address has answered.
const ANSWERS_WITHIN: u32 = 5;

#[derive(Debug)]
pub(super) struct Trust {
    believed: [SocketAddrV4; 2],
    /// With the peer's age when it was first made, and last challenged.
    doubted: Option<(Claim, u32, u32)>,
}

impl Trust {
    pub fn new(believed: [SocketAddrV4; 2]) -> Self {
        Self { believed, doubted: None }
    }

    #[inline]
    pub fn believes(&self, address: SocketAddrV4) -> bool {
        self.believed.contains(&address)
    }

    /// The peer, which is this old, has claimed these addresses. Returns the challenge that is due, one for each review at most.
    #[inline]
    pub fn hear(&mut self, claims: [SocketAddrV4; 2], age: u32, rng: &mut impl Rng) -> Option<Claim> {
        let address = claims.into_iter().find(|&it| it != ABSENT && !self.believes(it))?;
        match &mut self.doubted {
            Some((claim, _, last)) if claim.address == address => {
                (std::mem::replace(last, age) != age).then_some(*claim)
            }
            doubted => Some(doubted.insert((Claim { address, nonce: rng.random() }, age, age)).0),
        }
    }

    pub fn confirm(&mut self, name: SocketAddrV4, claim: Claim) {
        if self.doubted.take_if(|it| it.0 == claim).is_some() {
            self.believed = [name, claim.address];
        }
    }

    /// Whether this address has long been challenged in vain. The way to the old one may be dead.
    #[inline]
    pub fn has_given_up_on(&self, address: SocketAddrV4, age: u32) -> bool {
        self.doubted.is_some_and(|(claim, first, _)| claim.address == address && age - first >= ANSWERS_WITHIN)
    }
}
