//! Interfaces and their queueing disciplines. These calls wait for a lock that the whole machine shares.

use std::io;

use netlink_packet_core::NLM_F_DUMP;
use netlink_packet_route::link::{LinkAttribute, LinkHeader, LinkMessage};
use netlink_packet_route::tc::{TcHeader, TcMessage};

use super::{Attributes, Message, ask};

/// The sizes of an `ifinfomsg` and a `tcmsg`.
const LINK_HEADER_BYTES: usize = 16;
const QUEUE_HEADER_BYTES: usize = 20;

/// One interface.
pub(super) struct Link {
    pub(super) header: LinkHeader,
    /// Such as `veth`. It is empty for a network card, and for the loopback interface.
    pub(super) kind: String,
    answer: Vec<u8>,
}

impl Link {
    pub(super) fn at(index: u32) -> io::Result<Self> {
        let mut request = LinkMessage::default();
        request.header.index = index;
        let answer = ask(Message::GetLink(request), 0)?.pop();
        answer.and_then(Self::parse).ok_or_else(|| io::ErrorKind::InvalidData.into())
    }

    /// Of a bridge.
    pub(super) fn ports(&self) -> io::Result<Vec<Self>> {
        let mut request = LinkMessage::default();
        request.attributes.push(LinkAttribute::Controller(self.header.index));
        Ok(ask(Message::GetLink(request), NLM_F_DUMP)?.into_iter().filter_map(Self::parse).collect())
    }

    fn parse(answer: Vec<u8>) -> Option<Self> {
        let kind = Attributes::after(LINK_HEADER_BYTES, &answer).nested(libc::IFLA_LINKINFO).text(libc::IFLA_INFO_KIND);
        Some(Self { header: LinkHeader::parse(&answer).ok()?, kind, answer })
    }

    pub(super) fn attributes(&self) -> Attributes<'_> {
        Attributes::after(LINK_HEADER_BYTES, &self.answer)
    }

    /// The attributes that belong to its kind.
    pub(super) fn settings(&self) -> Attributes<'_> {
        self.attributes().nested(libc::IFLA_LINKINFO).nested(libc::IFLA_INFO_DATA)
    }

    /// Whether what it rests on, or a veth's other end, is in another network namespace.
    pub(super) fn leads_to_another_namespace(&self) -> bool {
        self.attributes().bytes(libc::IFLA_LINK_NETNSID).is_some()
    }

    /// The interface of this namespace that it rests on, or a veth's other end.
    pub(super) fn lower(&self) -> Option<u32> {
        let is_here = |&lower: &u32| lower != 0 && lower != self.header.index && !self.leads_to_another_namespace();
        self.attributes().number(libc::IFLA_LINK).filter(is_here)
    }
}

/// Reads each queueing discipline of each interface.
pub(super) fn queues<T>(read: impl Fn(TcHeader, Attributes<'_>) -> Option<T>) -> io::Result<Vec<T>> {
    let read = |it: &Vec<u8>| read(TcHeader::parse(it).ok()?, Attributes::after(QUEUE_HEADER_BYTES, it));
    Ok(ask(Message::GetQdisc(TcMessage::default()), NLM_F_DUMP)?.iter().filter_map(read).collect())
}
