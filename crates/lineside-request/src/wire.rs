//! The frames that travel in a [`Body::Service`]. The packet's epoch is the server's random id.
//!
//! Bytes after a frame's last field are ignored, so a later release can add fields there.

use std::time::Duration;

use lineside_proto::wire::{Body, Field, Knock, Malformed, Packet, Reader, Rest, ServiceFrame, Tag, Writer};
use lineside_proto::{Destination, Epoch, Purpose, Transmit};

pub use crate::pieces::{Piece, PieceSet};

/// The most that a datagram with a piece needs besides the piece's bytes.
pub(crate) const PIECE_OVERHEAD: usize = 64;

/// A knock with this much padding is longer than any offer, and a server answers it with one. A desk's is shorter.
pub(crate) const KNOCK_PADDING: [u8; 360] = [0; 360];

/// Makes a hello longer than any welcome.
pub(crate) const HELLO_PADDING: [u8; 32] = [0; 32];

macro_rules! frames {
    ($($(#[$doc:meta])* $kind:literal => $name:ident { $($(#[$field_doc:meta])* $field:ident: $type:ty,)* })*) => {
        /// What a caller or a server says. An `uptime` is the server's clock, and a `stamp` the caller's, in nanoseconds.
        #[derive(Debug, Clone, Copy, PartialEq, Eq)]
        #[allow(missing_docs, reason = "the fields that several frames share are described above")]
        pub enum Frame<'a> {
            $($(#[$doc])* $name { $($(#[$field_doc])* $field: $type,)* },)*
        }

        impl<'a> Field<'a> for Frame<'a> {
            fn read(reader: &mut Reader<'a>) -> Result<Self, Malformed> {
                match reader.get::<u64>()? {
                    $($kind => Ok(Self::$name { $($field: reader.get()?,)* }),)*
                    _ => Err(Malformed::Invalid("unknown kind of frame")),
                }
            }

            fn write(&self, writer: &mut Writer<'_>) {
                match self {
                    $(Self::$name { $($field,)* } => {
                        writer.put(&($kind as u64));
                        $(writer.put($field);)*
                    })*
                }
            }
        }
    };
}

frames! {
    /// A server's announcement of itself.
    1 => Offer {
        bus: Tag,
        uptime: Duration,
        standing: Standing,
        /// The publisher's.
        epoch: Tag,
        /// A member's run, or 0.
        run: Tag,
        name: &'a str,
        /// With a space between them.
        patterns: &'a str,
    }
    /// Asks for a session, and for the server's clock.
    2 => Hello { caller: Tag, token: Tag, stamp: Tag, padding: &'a [u8], }
    /// The answer to a hello.
    3 => Welcome {
        caller: Tag,
        /// A secret function of the caller's address.
        token: Tag,
        stamp: Tag,
        uptime: Duration,
        standing: Standing,
        /// It is 0 if the hello lacked that token, or the server has no room.
        session: Tag,
    }
    /// A piece of a request.
    4 => Request {
        ticket: Ticket,
        stamp: Tag,
        /// The uptime from which it must not be handed over.
        deadline: Duration,
        piece: Piece<'a>,
    }
    /// Asks what has become of a request.
    5 => Poll {
        ticket: Ticket,
        stamp: Tag,
        /// The latest uptime that the caller has heard.
        heard: Duration,
        /// Of the reply.
        received: PieceSet,
    }
    /// What has become of it.
    6 => Status { ticket: Ticket, stamp: Tag, uptime: Duration, fate: Fate, received: PieceSet, }
    /// A piece of its reply.
    7 => Reply { ticket: Ticket, stamp: Tag, uptime: Duration, piece: Piece<'a>, }
    /// The caller has no more interest in it.
    8 => Done { ticket: Ticket, }
    /// The server has no such session at the sender's address.
    9 => Stranger { session: Tag, }
}

/// Names one attempt to deliver a request.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ticket {
    /// Chosen by the server, at random.
    pub session: u64,
    /// The place in that session, which holds one request at a time.
    pub slot: u8,
    /// Higher than that of any earlier request in the slot, and at least 1.
    pub number: u64,
}

macro_rules! numbered {
    ($(#[$doc:meta])* $name:ident { $($(#[$variant_doc:meta])* $variant:ident = $number:literal,)* }) => {
        $(#[$doc])*
        #[derive(Debug, Clone, Copy, PartialEq, Eq)]
        pub enum $name {
            $($(#[$variant_doc])* $variant = $number,)*
        }

        impl Field<'_> for $name {
            fn read(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
                match reader.get::<u64>()? {
                    $($number => Ok(Self::$variant),)*
                    _ => Err(Malformed::Invalid(concat!("unknown ", stringify!($name)))),
                }
            }

            fn write(&self, writer: &mut Writer<'_>) {
                writer.put(&(*self as u64));
            }
        }
    };
}

numbered! {
    /// Whether a server takes requests.
    Standing {
        /// It does.
        Open = 0,
        /// Not now: it is a member that is not level with its source.
        Lapsed = 1,
        /// Never again.
        Closed = 2,
    }
}

numbered! {
    /// How far a request has got. From `Busy` on, it has not been handed over and never will be.
    Fate {
        /// Some of its pieces have not come.
        Incomplete = 0,
        /// It waits for the application, or the application has it.
        Pending = 1,
        /// All of its reply has been sent.
        Replied = 2,
        /// It has been handed over, and no reply will come.
        Unanswered = 3,
        /// There was no room for it.
        Busy = 4,
        /// Its deadline came first.
        Expired = 5,
        /// The server was lapsed.
        Lapsed = 6,
        /// The server was closed.
        Closed = 7,
        /// It is malformed, or for a topic that is not served here.
        Unserved = 8,
    }
}

fn read_byte(reader: &mut Reader<'_>) -> Result<u8, Malformed> {
    Ok(reader.take(1)?[0])
}

impl Field<'_> for Ticket {
    fn read(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        Ok(Self { session: reader.get::<Tag>()?.0, slot: read_byte(reader)?, number: reader.get()? })
    }

    fn write(&self, writer: &mut Writer<'_>) {
        writer.put(&Tag(self.session));
        writer.put_bytes(&[self.slot]);
        writer.put(&self.number);
    }
}

impl<'a> Field<'a> for Piece<'a> {
    fn read(reader: &mut Reader<'a>) -> Result<Self, Malformed> {
        let (total, count, index) = (reader.get()?, read_byte(reader)?, read_byte(reader)?);
        let piece = Self { total, count, index, bytes: reader.get()? };
        piece.is_valid().then_some(piece).ok_or(Malformed::Invalid("a piece does not fit its body"))
    }

    fn write(&self, writer: &mut Writer<'_>) {
        writer.put(&self.total);
        writer.put_bytes(&[self.count, self.index]);
        writer.put(&self.bytes);
    }
}

impl Field<'_> for PieceSet {
    fn read(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        Self::from_bytes(reader.get()?).ok_or(Malformed::Invalid("too many pieces"))
    }

    fn write(&self, writer: &mut Writer<'_>) {
        let bytes = self.to_bytes();
        let len = bytes.as_flattened().iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1);
        writer.put(&&bytes.as_flattened()[..len]);
    }
}

impl<'a> Frame<'a> {
    /// The frame in a datagram, if it has one, and the id of the server that it is from or for.
    pub fn parse(datagram: &'a [u8]) -> Option<(Epoch, Self)> {
        let Packet { epoch, body: Body::Service(service) } = Packet::parse(datagram).ok()? else { return None };
        Some((epoch, Reader(service.frame.0).get().ok()?))
    }

    /// Writes it as a whole datagram, and returns the length.
    pub fn write_datagram(&self, server: Epoch, buffer: &mut [u8]) -> usize {
        let mut writer = Body::Service(ServiceFrame { frame: Rest(&[]) }).start(server, buffer);
        writer.put(self);
        writer.finish()
    }

    /// Long bodies travel in the class of catch-up, behind live data.
    pub(crate) fn transmit(&self, server: Epoch, to: Destination, buffer: &mut [u8]) -> Transmit {
        let purpose = match self {
            Self::Request { piece, .. } | Self::Reply { piece, .. } if piece.count > 1 => Purpose::CatchUp,
            _ => Purpose::Control,
        };
        Transmit { to, len: self.write_datagram(server, buffer), purpose }
    }
}

pub(crate) fn write_knock(bus: Tag, buffer: &mut [u8]) -> usize {
    Body::Knock(Knock { bus, padding: Rest(&KNOCK_PADDING) }).start(Epoch(0), buffer).finish()
}

pub(crate) fn is_callers_knock(bus: Tag, datagram: &[u8]) -> bool {
    matches!(Packet::parse(datagram), Ok(Packet { body: Body::Knock(knock), .. })
        if knock.bus == bus && knock.padding.0.len() >= KNOCK_PADDING.len())
}
