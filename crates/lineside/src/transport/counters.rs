//! What a transport counts.

use lineside_proto::Counter;

/// What happened on this host, as opposed to on the network.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[allow(missing_docs, reason = "`entries` describes each")]
pub struct SocketCounters {
    pub datagrams_sent: u64,
    pub datagrams_received: u64,
    pub datagrams_coalesced: u64,
    pub send_calls: u64,
    pub receive_calls: u64,
    pub send_failures: u64,
    pub neighbour_overflows: u64,
    pub join_failures: u64,
    pub dropped_oversize: u64,
    pub kernel_drops: u64,
    pub overflow_drops: u64,
    pub dropped_key_missing: u64,
    pub dropped_not_sealed: u64,
    pub dropped_unknown_key: u64,
    pub dropped_forged: u64,
    pub dropped_replayed: u64,
    pub replay_unchecked: u64,
    pub key_file_errors: u64,
    pub sealing_key_id: u64,
    pub groups_joined: u64,
    pub receive_buffer_bytes: u64,
    /// In the order of [`interfaces`](crate::Config::interfaces). All are zero on one LAN.
    pub lans: [LanCounters; 2],
}

/// How one of two LANs is doing, judged by what the other brings from peers that are on both.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[allow(missing_docs, reason = "`SocketCounters::entries` describes each")]
pub struct LanCounters {
    pub expected: u64,
    pub lost: u64,
    pub late: u64,
    pub paths_down: u64,
    pub interface_down: u64,
}

impl SocketCounters {
    /// Of the sockets on two LANs together.
    pub(super) fn beside(self, other: Self) -> Self {
        Self {
            datagrams_sent: self.datagrams_sent + other.datagrams_sent,
            datagrams_received: self.datagrams_received + other.datagrams_received,
            datagrams_coalesced: self.datagrams_coalesced + other.datagrams_coalesced,
            send_calls: self.send_calls + other.send_calls,
            receive_calls: self.receive_calls + other.receive_calls,
            send_failures: self.send_failures + other.send_failures,
            neighbour_overflows: self.neighbour_overflows.max(other.neighbour_overflows),
            join_failures: self.join_failures + other.join_failures,
            dropped_oversize: self.dropped_oversize + other.dropped_oversize,
            kernel_drops: self.kernel_drops + other.kernel_drops,
            overflow_drops: self.overflow_drops + other.overflow_drops,
            groups_joined: self.groups_joined.max(other.groups_joined),
            ..self
        }
    }

    /// Every counter with its name and meaning.
    pub fn entries(&self) -> impl Iterator<Item = Counter> + use<> {
        let total = |name, value, help| Counter { name, help, value, is_gauge: false };
        let gauge = |name, value, help| Counter { name, help, value, is_gauge: true };
        let [a, b] = self.lans;
        [
            total("socket_datagrams_sent", self.datagrams_sent, "Datagrams that the kernel accepted."),
            total("socket_datagrams_received", self.datagrams_received, "Datagrams read from the kernel."),
            total("socket_datagrams_coalesced", self.datagrams_coalesced, "Those that it joined to the one before."),
            total("socket_send_calls", self.send_calls, "System calls made to send."),
            total("socket_receive_calls", self.receive_calls, "System calls made to receive."),
            total("socket_send_failures", self.send_failures, "Datagrams that the kernel refused to send."),
            total(
                "socket_neighbour_overflows",
                self.neighbour_overflows,
                "Entries that the host's neighbour table had no room for, while sends were failing.",
            ),
            total("socket_join_failures", self.join_failures, "Attempts to join a group that the kernel refused."),
            total("socket_dropped_oversize", self.dropped_oversize, "Datagrams longer than max_datagram."),
            total(
                "socket_kernel_drops",
                self.kernel_drops,
                "Datagrams that the kernel discarded: the buffer was full, or only another process here wanted them.",
            ),
            total("socket_overflow_drops", self.overflow_drops, "Those of them discarded while the buffer was full."),
            total("dropped_key_missing", self.dropped_key_missing, "Sealed datagrams, where we have no key_file."),
            total("dropped_not_sealed", self.dropped_not_sealed, "Unsealed datagrams, where we have a key_file."),
            total("dropped_unknown_key", self.dropped_unknown_key, "Datagrams sealed with a key that we lack."),
            total("dropped_forged", self.dropped_forged, "Datagrams that name our key but fail authentication."),
            total("dropped_replayed", self.dropped_replayed, "Sealed datagrams that had been opened before."),
            total("replay_unchecked", self.replay_unchecked, "Datagrams opened while the replay table was full."),
            total("key_file_errors", self.key_file_errors, "Times the key file could not be read again."),
            gauge("sealing_key_id", self.sealing_key_id, "The public name of the key that seals, or 0."),
            gauge("socket_groups_joined", self.groups_joined, "Multicast groups held."),
            gauge("socket_receive_buffer_bytes", self.receive_buffer_bytes, "The receive buffer the kernel granted."),
            total("lan_a_expected", a.expected, "Datagrams that came by either LAN, from peers on both."),
            total("lan_a_lost", a.lost, "Those of them that the first of interfaces did not bring."),
            total("lan_a_late", a.late, "Those that the first brought over 10 ms after the other."),
            gauge("lan_a_paths_down", a.paths_down, "Peers to or from which the first LAN is dead, lossy or late."),
            gauge("lan_a_interface_down", a.interface_down, "1 if the first interface has no carrier or address."),
            total("lan_b_expected", b.expected, "Datagrams that came by either LAN, from peers on both."),
            total("lan_b_lost", b.lost, "Those of them that the second of interfaces did not bring."),
            total("lan_b_late", b.late, "Those that the second brought over 10 ms after the other."),
            gauge("lan_b_paths_down", b.paths_down, "Peers to or from which the second LAN is dead, lossy or late."),
            gauge("lan_b_interface_down", b.interface_down, "1 if the second interface has no carrier or address."),
        ]
        .into_iter()
    }
}
