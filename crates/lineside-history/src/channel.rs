//! Requests and replies on a byte stream, under the Noise protocol with a pre-shared key.
//!
//! A bus with no key uses one of zeros, so there is only one path. The bus's name is part of the handshake.

use std::io::{self, BufReader, Read, Write};

use serde::Serialize;
use serde::de::DeserializeOwned;
use snow::{Builder, HandshakeState, TransportState};

use crate::format::append;
use crate::wire::{Connection, Reply, Request};

const PATTERN: &str = "Noise_NNpsk0_25519_AESGCM_SHA256";
const TAG_BYTES: usize = 16;
const MAX_PIECE_BYTES: usize = u16::MAX as usize - TAG_BYTES;
const HANDSHAKE_BYTES: usize = 48;

/// It is mostly patterns.
const MAX_REQUEST_BYTES: usize = 256 << 10;
/// A greeting may name every topic, and as many that are retired.
const MAX_REPLY_BYTES: usize = 64 << 20;

/// One end of a connection. A value travels in pieces, each behind its length, and the first that is not full ends it.
pub struct Channel<S> {
    stream: BufReader<S>,
    noise: TransportState,
    plain: Vec<u8>,
    sealed: Vec<u8>,
}

impl<S: Read + Write> Channel<S> {
    /// The subscriber's end.
    pub fn connect(mut stream: S, bus: &str, key: &[u8; 32]) -> io::Result<Self> {
        let (mut noise, mut message) = (handshake(bus, key, true)?, [0; HANDSHAKE_BYTES + TAG_BYTES]);
        noise.write_message(&[], &mut message).map_err(io::Error::other)?;
        stream.write_all(&message[..HANDSHAKE_BYTES])?;
        stream.read_exact(&mut message[..HANDSHAKE_BYTES])?;
        noise.read_message(&message[..HANDSHAKE_BYTES], &mut []).map_err(io::Error::other)?;
        Self::new(stream, noise)
    }

    /// The publisher's end. Nothing is sent to one who has none of these keys.
    pub fn accept(mut stream: S, bus: &str, keys: &[[u8; 32]]) -> io::Result<Self> {
        let mut message = [0; HANDSHAKE_BYTES + TAG_BYTES];
        stream.read_exact(&mut message[..HANDSHAKE_BYTES])?;
        let opens = |key| {
            let mut noise = handshake(bus, key, false).ok()?;
            noise.read_message(&message[..HANDSHAKE_BYTES], &mut []).ok().map(|_| noise)
        };
        let mut noise = keys.iter().find_map(opens).ok_or_else(|| io::Error::other("another bus or key"))?;
        noise.write_message(&[], &mut message).map_err(io::Error::other)?;
        stream.write_all(&message[..HANDSHAKE_BYTES])?;
        Self::new(stream, noise)
    }

    /// The next request.
    pub fn request(&mut self) -> io::Result<Request> {
        self.receive(MAX_REQUEST_BYTES)
    }

    /// Sends a request or a reply, after any that are queued.
    pub fn send(&mut self, value: &impl Serialize) -> io::Result<()> {
        self.queue(value).and_then(|_| self.flush())
    }

    /// Sends what is queued. Call it before anything is received.
    pub fn flush(&mut self) -> io::Result<()> {
        self.stream.get_mut().write_all(&self.sealed).map(|()| self.sealed.clear())
    }

    /// Encrypts a request or a reply, and says how many bytes are queued.
    pub fn queue(&mut self, value: &impl Serialize) -> io::Result<usize> {
        self.plain.clear();
        append(value, &mut self.plain);
        let last: &[&[u8]] = if self.plain.len().is_multiple_of(MAX_PIECE_BYTES) { &[&[]] } else { &[] };
        for piece in self.plain.chunks(MAX_PIECE_BYTES).chain(last.iter().copied()) {
            self.sealed.extend_from_slice(&((piece.len() + TAG_BYTES) as u16).to_be_bytes());
            let start = self.sealed.len();
            self.sealed.resize(start + piece.len() + TAG_BYTES, 0);
            self.noise.write_message(piece, &mut self.sealed[start..]).map_err(io::Error::other)?;
        }
        Ok(self.sealed.len())
    }

    /// What it runs over.
    pub fn stream(&self) -> &S {
        self.stream.get_ref()
    }

    fn new(stream: S, noise: HandshakeState) -> io::Result<Self> {
        let noise = noise.into_transport_mode().map_err(io::Error::other)?;
        Ok(Self { stream: BufReader::new(stream), noise, plain: Vec::new(), sealed: Vec::new() })
    }

    fn receive<T: DeserializeOwned>(&mut self, most_bytes: usize) -> io::Result<T> {
        self.plain.clear();
        while self.plain.len() <= most_bytes {
            let (mut len, start) = ([0; 2], self.plain.len());
            self.stream.read_exact(&mut len)?;
            self.sealed.resize(u16::from_be_bytes(len).into(), 0);
            self.stream.read_exact(&mut self.sealed)?;
            self.plain.resize(start + self.sealed.len(), 0);
            let len = self.noise.read_message(&self.sealed, &mut self.plain[start..]).map_err(io::Error::other)?;
            self.plain.truncate(start + len);
            if len < MAX_PIECE_BYTES {
                self.sealed.clear();
                return postcard::from_bytes(&self.plain).map_err(io::Error::other);
            }
        }
        Err(io::Error::other("it is too long"))
    }
}

impl<S: Read + Write + Send> Connection for Channel<S> {
    fn ask(&mut self, request: &Request) -> io::Result<()> {
        self.send(request)
    }

    fn reply(&mut self) -> io::Result<Reply> {
        self.receive(MAX_REPLY_BYTES)
    }
}

fn handshake(bus: &str, key: &[u8; 32], is_first: bool) -> io::Result<HandshakeState> {
    let prologue = format!("lineside history 1 {bus}");
    let builder = Builder::new(PATTERN.parse().expect("the pattern is known")).psk(0, key);
    let builder = builder.and_then(|it| it.prologue(prologue.as_bytes()));
    builder.and_then(|it| if is_first { it.build_initiator() } else { it.build_responder() }).map_err(io::Error::other)
}
