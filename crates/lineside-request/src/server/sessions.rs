//! What a server remembers of each caller: enough to know any copy of any request for what it is.
//!
//! As in NFSv4.1, a session has a fixed number of slots, each with the number and fate of its latest request. So a
//! refusal can always be remembered, however full the server is. An id is never given twice, so nothing of a
//! forgotten session can be taken for new.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddrV4};

use lineside_proto::Instant;

use super::fairness::Shares;
use crate::wire::Fate;

const MAX_SESSIONS: usize = 8192;

#[derive(Debug)]
pub(super) struct Session {
    caller: u64,
    /// The host that it counts against: where it began.
    host: Ipv4Addr,
    /// Where its caller has last shown that it can receive.
    pub address: SocketAddrV4,
    pub heard_at: Instant,
    slots: Vec<Slot>,
}

#[derive(Debug, Clone, Copy)]
pub(super) struct Slot {
    pub number: u64,
    /// What to say of the request once it is no longer held.
    pub fate: Fate,
}

impl Session {
    pub fn slot(&mut self, index: u8) -> &mut Slot {
        let index = usize::from(index);
        if self.slots.len() <= index {
            self.slots.resize((index + 1).next_power_of_two(), Slot { number: 0, fate: Fate::Unserved });
        }
        &mut self.slots[index]
    }
}

#[derive(Debug)]
pub(super) struct Sessions {
    by_id: BTreeMap<u64, Session>,
    by_caller: BTreeMap<u64, u64>,
    shares: Shares,
}

impl Sessions {
    pub fn new() -> Self {
        Self { by_id: BTreeMap::new(), by_caller: BTreeMap::new(), shares: Shares::new(MAX_SESSIONS) }
    }

    pub fn len(&self) -> usize {
        self.by_id.len()
    }

    pub fn get(&mut self, id: u64) -> Option<&mut Session> {
        self.by_id.get_mut(&id)
    }

    /// The id of the caller's session, which is `new_id` if it had none, unless there is no room.
    pub fn open(&mut self, now: Instant, caller: u64, address: SocketAddrV4, new_id: u64) -> Option<u64> {
        if let Some(&id) = self.by_caller.get(&caller) {
            let session = self.by_id.get_mut(&id)?;
            (session.address, session.heard_at) = (address, now);
            return Some(id);
        }
        let host = *address.ip();
        self.shares.try_take(host, 1).then(|| {
            self.by_caller.insert(caller, new_id);
            self.by_id.insert(new_id, Session { caller, host, address, heard_at: now, slots: Vec::new() });
            new_id
        })
    }

    /// Forgets those that were last heard before this time.
    pub fn forget_before(&mut self, time: Instant) {
        for (_, session) in self.by_id.extract_if(.., |_, it| it.heard_at < time) {
            self.by_caller.remove(&session.caller);
            self.shares.give_back(session.host, 1);
        }
    }
}
