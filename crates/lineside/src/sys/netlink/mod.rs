//! Asking the kernel about this network namespace's interfaces, addresses, routes and neighbours, by rtnetlink(7).
//!
//! Answers are kept as bytes, and only the attributes that are wanted are decoded. So a name that is not UTF-8, or a
//! structure that another kernel lays out differently, costs no other part of the answer.

mod addresses;
mod links;
mod neighbours;
mod routes;
mod way;

use std::io::{self, Read};

use netlink_packet_core::{
    Emitable, ErrorBuffer, ErrorMessage, NLM_F_DUMP, NLM_F_REQUEST, NetlinkBuffer, NetlinkHeader, NetlinkMessage,
    NetlinkPayload, NlasIterator, Parseable,
};
use netlink_packet_route::RouteNetlinkMessage as Message;
use socket2::{Domain, Socket, Type};

pub(crate) use self::addresses::{Address, addresses, has_news, watch_addresses};
pub(crate) use self::neighbours::{neighbour_table, neighbours};
pub(crate) use self::routes::{try_way_in, way_out};
pub(crate) use self::way::{Way, rests_on_bridge, way_of};

/// The kernel sends 32 KiB at a time, unless one interface needs more. Its alternative names may take 64 KiB.
const ANSWER_BYTES: usize = 96 << 10;

pub(crate) fn open(kind: Type) -> io::Result<Socket> {
    Socket::new(Domain::from(libc::AF_NETLINK), kind, Some(libc::NETLINK_ROUTE.into())).map_err(|error| {
        let cure = "a sandbox must allow AF_NETLINK, as in systemd's RestrictAddressFamilies";
        let is_forbidden = matches!(error.raw_os_error(), Some(libc::EAFNOSUPPORT | libc::EPERM | libc::EACCES));
        if is_forbidden { io::Error::new(error.kind(), format!("{error}; {cure}")) } else { error }
    })
}

/// Each answer is the body of one message: a fixed header, and then attributes.
fn ask(request: Message, flags: u16) -> io::Result<Vec<Vec<u8>>> {
    let (socket, mut header, mut bytes) = (open(Type::RAW)?, NetlinkHeader::default(), Vec::new());
    header.flags = NLM_F_REQUEST | flags;
    NetlinkMessage::new(header, NetlinkPayload::from(request)).emit(&mut bytes).map_err(io::Error::other)?;
    socket.send(&bytes)?;
    bytes.resize(ANSWER_BYTES, 0);
    let mut answers = Vec::new();
    loop {
        let len = (&socket).read(&mut bytes)?;
        let mut rest = &bytes[..len];
        while !rest.is_empty() {
            let answer = NetlinkBuffer::new(rest).map_err(io::Error::other)?;
            rest = rest.get((answer.length() as usize).next_multiple_of(4)..).unwrap_or_default();
            match answer.message_type().into() {
                libc::NLMSG_DONE => return Ok(answers),
                libc::NLMSG_ERROR => {
                    let body = answer.payload();
                    let error = ErrorBuffer::new(&body, answer.flags()).and_then(|it| ErrorMessage::parse(&it));
                    return Err(error.map_or_else(io::Error::other, |it| it.to_io()));
                }
                _ => answers.push(answer.payload().to_vec()),
            }
        }
        if flags & NLM_F_DUMP == 0 {
            return Ok(answers);
        }
    }
}

/// A list of attributes that has not been decoded.
#[derive(Clone, Copy, Default)]
struct Attributes<'a>(&'a [u8]);

impl<'a> Attributes<'a> {
    fn after(header_bytes: usize, answer: &'a [u8]) -> Self {
        Self(answer.get(header_bytes..).unwrap_or_default())
    }

    fn bytes(self, kind: u16) -> Option<&'a [u8]> {
        NlasIterator::new(self.0).ok()?.find(|it| it.kind_bare() == kind).map(|it| it.value())
    }

    fn nested(self, kind: u16) -> Self {
        Self(self.bytes(kind).unwrap_or_default())
    }

    fn number(self, kind: u16) -> Option<u32> {
        self.field(kind, 0).map(u32::from_ne_bytes)
    }

    /// Part of a structure. Later kernels only add fields to the end of one.
    fn field<const N: usize>(self, kind: u16, offset: usize) -> Option<[u8; N]> {
        self.bytes(kind)?.get(offset..)?.first_chunk().copied()
    }

    fn ipv4(self, kind: u16) -> Option<std::net::Ipv4Addr> {
        <[u8; 4]>::try_from(self.bytes(kind)?).ok().map(Into::into)
    }

    fn text(self, kind: u16) -> String {
        super::options::text_of_name(self.bytes(kind).unwrap_or_default())
    }
}
