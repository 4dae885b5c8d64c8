//! Cutting a body into pieces of one length, and putting it together again.

use std::ops::Range;

use lineside_proto::topic::MAX_TOPIC_BYTES;

use crate::MAX_REQUEST_BYTES;

/// A request's body is the length of its topic, the topic and the payload.
const MAX_BODY_BYTES: usize = 1 + MAX_TOPIC_BYTES + MAX_REQUEST_BYTES;

/// A set of piece numbers.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct PieceSet([u128; 2]);

impl PieceSet {
    /// A bit for each number, lowest first.
    pub(crate) fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let mut all = [[0; 16]; 2];
        all.as_flattened_mut().get_mut(..bytes.len())?.copy_from_slice(bytes);
        Some(Self(all.map(u128::from_le_bytes)))
    }

    pub(crate) fn to_bytes(self) -> [[u8; 16]; 2] {
        self.0.map(u128::to_le_bytes)
    }

    fn contains(&self, index: u8) -> bool {
        self.0[usize::from(index / 128)] >> (index % 128) & 1 == 1
    }

    fn insert(&mut self, index: u8) {
        self.0[usize::from(index / 128)] |= 1 << (index % 128);
    }

    fn first_missing(&self) -> u32 {
        if self.0[0] == u128::MAX { 128 + self.0[1].trailing_ones() } else { self.0[0].trailing_ones() }
    }
}

/// One piece of a body.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Piece<'a> {
    /// The length of the whole body.
    pub total: u32,
    /// How many pieces it has.
    pub count: u8,
    /// Which this is, from 0.
    pub index: u8,
    /// Its part of the body.
    pub bytes: &'a [u8],
}

impl Piece<'_> {
    pub(crate) fn is_valid(&self) -> bool {
        let total = self.total as usize;
        total <= MAX_BODY_BYTES
            && self.index < self.count
            && self.bytes.len() == span(total, self.count, self.index).len()
    }
}

fn span(total: usize, count: u8, index: u8) -> Range<usize> {
    let size = total.div_ceil(count.into());
    total.min(size * usize::from(index))..total.min(size * (usize::from(index) + 1))
}

/// A body that is being sent.
#[derive(Debug)]
pub(crate) struct Outgoing {
    body: Vec<u8>,
    count: u8,
    sent: PieceSet,
}

impl Outgoing {
    pub fn new(body: Vec<u8>, piece_room: usize) -> Self {
        let count = body.len().div_ceil(piece_room).max(1);
        let count = count.try_into().expect("the longest body fits 255 of the shortest datagrams");
        Self { body, count, sent: PieceSet::default() }
    }

    pub fn body(&self) -> &[u8] {
        &self.body
    }

    pub fn is_one_piece(&self) -> bool {
        self.count == 1
    }

    pub fn has_unsent(&self) -> bool {
        self.sent.first_missing() < self.count.into()
    }

    pub fn send_all_but(&mut self, received: PieceSet) {
        self.sent = received;
    }

    pub fn next_piece(&mut self) -> Option<Piece<'_>> {
        let index = self.has_unsent().then(|| self.sent.first_missing() as u8)?;
        self.sent.insert(index);
        let bytes = &self.body[span(self.body.len(), self.count, index)];
        Some(Piece { total: self.body.len() as u32, count: self.count, index, bytes })
    }
}

/// A body that is being received.
#[derive(Debug, Default)]
pub(crate) struct Incoming {
    body: Vec<u8>,
    count: u8,
    pub received: PieceSet,
}

impl Incoming {
    /// Takes a valid piece, and returns the body if that completes it.
    pub fn add(&mut self, piece: &Piece<'_>) -> Option<Vec<u8>> {
        if self.count == 0 {
            (self.body, self.count) = (vec![0; piece.total as usize], piece.count);
        }
        let is_of_this_body = (self.body.len(), self.count) == (piece.total as usize, piece.count);
        if !is_of_this_body || self.received.contains(piece.index) {
            return None;
        }
        self.received.insert(piece.index);
        self.body[span(piece.total as usize, piece.count, piece.index)].copy_from_slice(piece.bytes);
        (self.received.first_missing() == self.count.into()).then(|| std::mem::take(&mut self.body))
    }
}

pub(crate) fn request_body(topic: &str, payload: &[u8]) -> Vec<u8> {
    [&[topic.len() as u8], topic.as_bytes(), payload].concat()
}

/// Its topic and its payload.
pub(crate) fn split_request(body: &[u8]) -> Option<(&str, &[u8])> {
    let (&len, rest) = body.split_first()?;
    let (topic, payload) = rest.split_at_checked(len.into())?;
    Some((str::from_utf8(topic).ok()?, payload))
}
