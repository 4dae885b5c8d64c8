//! Requests and replies on a byte stream, under the Noise protocol with a pre-shared key.
//!
//! A bus with no key uses one of zeros, so there is only one path. The bus's name is part of the handshake.
//!
//! A value travels in pieces, each behind its length, and the first that is not full ends it. An empty value is a
//! *sign of life*: the publisher is working on the request.

use std::io::{self, BufReader, Read, Write};

use serde::Serialize;
use snow::{Builder, HandshakeState, TransportState};

use crate::format::append;
use crate::wire::{Connection, Reply, Request};

const PATTERN: &str = "Noise_NNpsk0_25519_AESGCM_SHA256";
const TAG_BYTES: usize = 16;
const MAX_PIECE_BYTES: usize = u16::MAX as usize - TAG_BYTES;
/// The length of each of the two messages of the handshake.
pub const HANDSHAKE_BYTES: usize = 48;

/// It is mostly patterns.
const MAX_REQUEST_BYTES: usize = 256 << 10;
/// A greeting may name every topic, and as many that are retired.
const MAX_REPLY_BYTES: usize = 64 << 20;

/// The subscriber's end of a connection. It blocks as its stream does.
pub struct Channel<S> {
    stream: BufReader<S>,
    pieces: Pieces,
    /// A late reply would pass for that to the next request.
    has_failed: bool,
}

/// The first message of a handshake, which a holder of the key made at some time. It may be a replay.
pub struct Opening(HandshakeState);

/// The publisher's end of a connection, for a stream that does not block.
pub struct PublisherEnd {
    pieces: Pieces,
    outgoing: Vec<u8>,
    /// So much of that has been written.
    written: usize,
    takes_signs_of_life: bool,
}

/// Encrypts and decrypts values.
struct Pieces {
    noise: TransportState,
    /// The piece that is arriving, with its length.
    incoming: Vec<u8>,
    /// The earlier pieces of the same value.
    plain: Vec<u8>,
}

impl<S: Read + Write> Channel<S> {
    /// Shakes hands with a publisher.
    pub fn connect(mut stream: S, bus: &str, key: &[u8; 32]) -> io::Result<Self> {
        let (mut noise, mut message) = (handshake(bus, key, true)?, [0; HANDSHAKE_BYTES + TAG_BYTES]);
        noise.write_message(&[], &mut message).map_err(io::Error::other)?;
        stream.write_all(&message[..HANDSHAKE_BYTES])?;
        stream.read_exact(&mut message[..HANDSHAKE_BYTES])?;
        noise.read_message(&message[..HANDSHAKE_BYTES], &mut []).map_err(io::Error::other)?;
        Ok(Self { stream: BufReader::new(stream), pieces: Pieces::new(noise)?, has_failed: false })
    }

    fn unless_failed<T>(&mut self, call: impl FnOnce(&mut Self) -> io::Result<T>) -> io::Result<T> {
        if self.has_failed {
            return Err(io::ErrorKind::NotConnected.into());
        }
        call(self).inspect_err(|_| self.has_failed = true)
    }
}

impl<S: Read + Write + Send> Connection for Channel<S> {
    fn ask(&mut self, request: &Request) -> io::Result<()> {
        let (mut sealed, takes_signs_of_life) = (Vec::new(), true);
        self.pieces.seal(&(request, takes_signs_of_life), &mut sealed)?;
        self.unless_failed(|it| it.stream.get_mut().write_all(&sealed))
    }

    fn reply(&mut self) -> io::Result<Reply> {
        loop {
            let value = self.unless_failed(|it| it.pieces.receive(&mut it.stream, MAX_REPLY_BYTES))?;
            if !value.is_empty() {
                return postcard::from_bytes(&value).map_err(io::Error::other);
            }
        }
    }
}

impl Opening {
    /// Tries a key. That costs only some hashes.
    pub fn check(message: &[u8; HANDSHAKE_BYTES], bus: &str, key: &[u8; 32]) -> Option<Self> {
        let mut noise = handshake(bus, key, false).ok()?;
        noise.read_message(message, &mut []).ok().map(|_| Self(noise))
    }

    /// Does the key exchange, and queues the answer. Only a request that follows shows that the peer has the key.
    pub fn answer(mut self) -> io::Result<PublisherEnd> {
        let mut outgoing = vec![0; HANDSHAKE_BYTES + TAG_BYTES];
        self.0.write_message(&[], &mut outgoing).map_err(io::Error::other)?;
        outgoing.truncate(HANDSHAKE_BYTES);
        Ok(PublisherEnd { pieces: Pieces::new(self.0)?, outgoing, written: 0, takes_signs_of_life: false })
    }
}

impl PublisherEnd {
    /// The next request, if all of it has arrived.
    pub fn request(&mut self, mut stream: impl Read) -> io::Result<Option<Request>> {
        let value = match self.pieces.receive(&mut stream, MAX_REQUEST_BYTES) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Ok(None),
            outcome => outcome?,
        };
        let (request, rest) = postcard::take_from_bytes(&value).map_err(io::Error::other)?;
        self.takes_signs_of_life = rest.first() == Some(&1);
        Ok(Some(request))
    }

    /// Encrypts a reply, for [`flush`](Self::flush) to send.
    pub fn queue(&mut self, reply: &Reply) -> io::Result<()> {
        self.pieces.seal(reply, &mut self.outgoing)
    }

    /// Queues a sign of life if the subscriber has said that it understands those, and says whether it has.
    pub fn queue_sign_of_life(&mut self) -> bool {
        self.takes_signs_of_life && self.pieces.seal(&(), &mut self.outgoing).is_ok()
    }

    /// Writes as much as the stream takes now, and says how many bytes that was.
    pub fn flush(&mut self, mut stream: impl Write) -> io::Result<usize> {
        let before = self.written;
        while self.written < self.outgoing.len() {
            match stream.write(&self.outgoing[self.written..]) {
                Ok(0) => return Err(io::ErrorKind::WriteZero.into()),
                Ok(bytes) => self.written += bytes,
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Ok(self.written - before),
                Err(error) => return Err(error),
            }
        }
        self.outgoing = Vec::new();
        Ok(std::mem::take(&mut self.written) - before)
    }

    /// Whether all that was queued has been written.
    pub fn is_flushed(&self) -> bool {
        self.outgoing.is_empty()
    }

    /// The size of its buffers.
    pub fn memory_bytes(&self) -> usize {
        self.outgoing.capacity() + self.pieces.incoming.capacity() + self.pieces.plain.capacity()
    }
}

impl Pieces {
    fn new(noise: HandshakeState) -> io::Result<Self> {
        let noise = noise.into_transport_mode().map_err(io::Error::other)?;
        Ok(Self { noise, incoming: Vec::new(), plain: Vec::new() })
    }

    fn seal(&mut self, value: &impl Serialize, to: &mut Vec<u8>) -> io::Result<()> {
        let mut plain = Vec::new();
        append(value, &mut plain);
        let last: &[&[u8]] = if plain.len().is_multiple_of(MAX_PIECE_BYTES) { &[&[]] } else { &[] };
        for piece in plain.chunks(MAX_PIECE_BYTES).chain(last.iter().copied()) {
            to.extend_from_slice(&((piece.len() + TAG_BYTES) as u16).to_be_bytes());
            let start = to.len();
            to.resize(start + piece.len() + TAG_BYTES, 0);
            self.noise.write_message(piece, &mut to[start..]).map_err(io::Error::other)?;
        }
        Ok(())
    }

    /// The bytes of the next value. After an error of the stream, the next call goes on from the same place.
    fn receive(&mut self, stream: &mut impl Read, most_bytes: usize) -> io::Result<Vec<u8>> {
        while self.plain.len() <= most_bytes {
            self.fill(stream, 2)?;
            self.fill(stream, 2 + usize::from(u16::from_be_bytes([self.incoming[0], self.incoming[1]])))?;
            let (piece, start) = (std::mem::take(&mut self.incoming), self.plain.len());
            self.plain.resize(start + piece.len(), 0);
            let len = self.noise.read_message(&piece[2..], &mut self.plain[start..]).map_err(io::Error::other)?;
            self.plain.truncate(start + len);
            if len < MAX_PIECE_BYTES {
                return Ok(std::mem::take(&mut self.plain));
            }
        }
        Err(io::Error::other("it is too long"))
    }

    fn fill(&mut self, stream: &mut impl Read, len: usize) -> io::Result<()> {
        let missing = len.saturating_sub(self.incoming.len());
        self.incoming.reserve_exact(missing);
        match stream.take(missing as u64).read_to_end(&mut self.incoming)? {
            read if read < missing => Err(io::ErrorKind::UnexpectedEof.into()),
            _ => Ok(()),
        }
    }
}

fn handshake(bus: &str, key: &[u8; 32], is_first: bool) -> io::Result<HandshakeState> {
    let prologue = format!("lineside history 1 {bus}");
    let builder = Builder::new(PATTERN.parse().expect("the pattern is known")).psk(0, key);
    let builder = builder.and_then(|it| it.prologue(prologue.as_bytes()));
    builder.and_then(|it| if is_first { it.build_initiator() } else { it.build_responder() }).map_err(io::Error::other)
}
