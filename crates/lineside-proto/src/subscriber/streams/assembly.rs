//! A large message that is being put together.
//!
//! Room for all of it is reserved, so each piece goes straight to its place, and none waits in the hold behind a lost one.

use std::ops::Range;

use crate::wire::Record;
use crate::{MAX_MESSAGE_BYTES, Position, SharedBuffer};

#[derive(Debug)]
pub struct Assembly {
    /// As far as the last piece that has come.
    bytes: Vec<u8>,
    most_bytes: usize,
    has_arrived: Box<[bool]>,
    /// Of every piece but the last.
    piece_bytes: usize,
    pub lacking_bytes: usize,
}

impl Assembly {
    /// The room that the message of this piece needs. The last piece cannot say, since it may be short.
    pub fn room_for(piece: &Record<'_>) -> Option<usize> {
        let pieces = usize::from(piece.pieces);
        (piece.end().piece > 0).then_some((pieces * piece.bytes.len()).min(MAX_MESSAGE_BYTES) + pieces)
    }

    pub fn new(piece: &Record<'_>, room_bytes: usize) -> Self {
        let (pieces, piece_bytes) = (usize::from(piece.pieces), piece.bytes.len());
        let (most_bytes, has_arrived) = (room_bytes - pieces, vec![false; pieces].into());
        Self { bytes: Vec::with_capacity(most_bytes), most_bytes, has_arrived, piece_bytes, lacking_bytes: most_bytes }
    }

    pub fn room_bytes(&self) -> usize {
        self.most_bytes + self.has_arrived.len()
    }

    pub fn has(&self, piece: u16) -> bool {
        self.has_arrived.get(usize::from(piece)) == Some(&true)
    }

    pub fn has_last(&self) -> bool {
        self.has_arrived.last() == Some(&true)
    }

    /// Says whether the piece agrees with the others.
    pub fn place(&mut self, piece: &Record<'_>) -> bool {
        let (index, is_last) = (usize::from(piece.position.piece), piece.end().piece == 0);
        let place = index * self.piece_bytes..index * self.piece_bytes + piece.bytes.len();
        let is_in_size = place.len() == self.piece_bytes || (is_last && place.len() < self.piece_bytes);
        let fits = is_in_size && usize::from(piece.pieces) == self.has_arrived.len() && place.end <= self.most_bytes;
        if fits {
            self.has_arrived[index] = true;
            self.lacking_bytes = self.lacking_bytes.saturating_sub(self.piece_bytes);
            if place.start < self.bytes.len() {
                self.bytes[place].copy_from_slice(piece.bytes);
            } else {
                self.bytes.resize(place.start, 0);
                self.bytes.extend_from_slice(piece.bytes);
            }
        }
        fits
    }

    /// The first piece from this one on that has not arrived.
    pub fn first_lacking(&self, from: u16) -> Option<u16> {
        (from..self.has_arrived.len() as u16).find(|&piece| !self.has(piece))
    }

    /// The pieces after `next` that have arrived, in order.
    pub fn spans(&self, next: Position) -> impl Iterator<Item = Range<Position>> {
        let pieces = self.has_arrived.len() as u16;
        let at =
            move |piece| if piece < pieces { Position { piece, ..next } } else { Position::start_of(next.seq + 1) };
        (next.piece..pieces).filter(|&piece| self.has(piece)).map(move |piece| at(piece)..at(piece + 1))
    }

    /// Once every piece has come.
    pub fn take_message(&mut self) -> SharedBuffer {
        self.bytes.shrink_to_fit();
        std::mem::take(&mut self.bytes).into()
    }
}
