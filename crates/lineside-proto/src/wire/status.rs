//! Packets by which an operator asks a publisher how things are. Delivery does not depend on them.

use std::net::SocketAddrV4;
use std::time::Duration;

use super::{Field, List, Malformed, Needs, Reader, Report, Tag, Writer, layout};

layout! {
    /// Asks for a status.
    pub struct Inquiry {
        /// From the publisher's welcome. The answer is far longer than the question.
        pub token: Tag,
        /// Echoed.
        pub nonce: Tag,
    }
}

layout! {
    /// Answers an inquiry.
    pub struct Status<'a> {
        /// The inquiry's.
        pub nonce: Tag,
        /// The publisher's own figures.
        pub figures: Figures,
        /// The listeners that are worst off, as many as fit.
        pub listeners: List<'a, ListenerState>,
    }
}

layout! {
    /// Asks for a page of all a publisher's listeners.
    pub struct RosterRequest {
        /// From the publisher's welcome.
        pub token: Tag,
        /// Echoed.
        pub nonce: Tag,
        /// The last address of the page before.
        pub after: Option<SocketAddrV4>,
    }
}

layout! {
    /// Answers that.
    pub struct Roster<'a> {
        /// The request's.
        pub nonce: Tag,
        /// Whether the publisher may have listeners that it does not know, or has no room for.
        pub is_partial: bool,
        /// The next listeners in order of address, as many as fit. There are none after the last.
        pub listeners: List<'a, ListenerState>,
    }
}

layout! {
    /// A version of Lineside.
    #[derive(Copy)]
    pub struct Release {
        /// Its first number.
        pub major: u16,
        /// Its second.
        pub minor: u16,
        /// Its third.
        pub patch: u16,
    }
}

impl std::fmt::Display for Release {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{}.{}.{}", self.major, self.minor, self.patch)
    }
}

layout! {
    /// A publisher's counters since its epoch began, and the state of its window.
    #[derive(Copy, Default)]
    pub struct Figures {
        /// When they were taken.
        pub uptime: Duration,
        /// Messages accepted.
        pub messages: u64,
        /// Messages refused because the window was at its cap.
        pub refused: u64,
        /// UDP payload bytes sent, of every kind.
        pub bytes_sent: u64,
        /// Packets of live messages.
        pub data: u64,
        /// Repairs sent before anyone asked.
        pub parity: u64,
        /// Repairs sent in answer to NAKs.
        pub repairs: u64,
        /// Packets sent in answer to fetches.
        pub catch_up: u64,
        /// NAKs received.
        pub naks: u64,
        /// NAKs refused.
        pub naks_refused: u64,
        /// The memory that the window occupies.
        pub window_bytes: u64,
        /// The most that it may.
        pub window_cap_bytes: u64,
        /// How many subscribers listen to it.
        pub listeners: u32,
        /// How many of them have no multicast, and no room in its budget for unicast.
        pub over_budget: u32,
        /// The longest packet that its settings allow, before it is sealed.
        pub max_datagram: u32,
    }
}

layout! {
    /// What a publisher knows of one listener.
    #[derive(Copy)]
    pub struct ListenerState {
        /// Its unicast socket.
        pub address: SocketAddrV4,
        /// How long ago it last reported.
        pub quiet_for: Duration,
        /// What it said then.
        pub report: Report,
        /// What its path lacked then.
        pub needs: Needs,
        /// How often it has sent NAKs lately.
        pub naks_per_second: u32,
    }
}

/// The address's four bytes, then the port as a number.
impl Field<'_> for SocketAddrV4 {
    fn read(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        Ok(Self::new(reader.get()?, reader.get()?))
    }

    fn write(&self, writer: &mut Writer<'_>) {
        writer.put(self.ip());
        writer.put(&self.port());
    }
}

impl ListenerState {
    /// For how long it has been quiet beyond the pause that it announced.
    pub fn unexplained_quiet(&self) -> Duration {
        self.quiet_for.saturating_sub(self.report.pause)
    }
}
