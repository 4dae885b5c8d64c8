//! Make-believe desks that repeat what a real one says. Parity and shared catch-up begin only for a crowd.

use std::net::SocketAddrV4;

use lineside_proto::wire::{Body, Packet, Tag};

use crate::network::{MAX_DATAGRAM, address};

const FIRST_HOST: u8 = 10;
const VOICES: usize = 16;

#[derive(Default)]
pub struct Chorus {
    tokens: [Tag; VOICES],
}

impl Chorus {
    /// Takes in what the publisher sent to an address.
    pub fn overhear(&mut self, to: SocketAddrV4, bytes: &[u8]) {
        if let Some(token) = self.tokens.get_mut(usize::from(to.ip().octets()[3].wrapping_sub(FIRST_HOST)))
            && let Ok(Packet { body: Body::Welcome(welcome), .. }) = Packet::parse(bytes)
        {
            *token = welcome.token;
        }
    }

    /// The request as each voice would make it. Their reports claim this much loss.
    pub fn repeat(&self, request: &[u8], loss_ppm: u32) -> Vec<(SocketAddrV4, Vec<u8>)> {
        let say = |(host, &token)| {
            let mut packet = Packet::parse(request).ok()?;
            match &mut packet.body {
                Body::Hello(hello) => (hello.token, hello.report.loss_ppm) = (token, loss_ppm),
                Body::Nak(nak) => nak.token = token,
                Body::Fetch(fetch) => fetch.token = token,
                _ => return None,
            }
            let mut bytes = vec![0; request.len() + MAX_DATAGRAM];
            let len = packet.body.start(packet.epoch, &mut bytes).finish();
            bytes.truncate(len);
            Some((address(host), bytes))
        };
        (FIRST_HOST..).zip(&self.tokens).filter_map(say).collect()
    }
}
