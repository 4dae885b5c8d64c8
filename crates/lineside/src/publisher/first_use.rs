//! For bindings that declare a topic at its first use. A use that is refused must not leave the topic behind.

use lineside_proto::wire::Prefix;
use lineside_proto::{self as proto, Seq, TopicId, TopicKind};
use lineside_state::Keeper;

use super::Publisher;
use super::engine::store;
use super::item::Item;
use crate::{Error, Result};

impl Publisher {
    /// Declares a topic and publishes its first message, or does neither. It never waits.
    /// With a key the topic keeps state, and without `bytes` its first change is a delete.
    #[doc(hidden)]
    pub fn try_first_use(
        &self,
        topic: &str,
        number: Option<u64>,
        key: Option<&str>,
        bytes: Option<&[u8]>,
    ) -> Result<(TopicId, Seq)> {
        let item = key.map_or(Item::message(bytes.unwrap_or_default()), |key| Item::change(key, bytes));
        let item = Item { number, ..item };
        let len = item.check()?;
        self.engine()?.change_state(|keeper, protocol, intake, now| {
            protocol.check_next(number, item.kind())?;
            if item.is_put() && len + Keeper::KEY_OVERHEAD_BYTES > keeper.sure_room() {
                return Err(proto::Error::StateFull { limit_bytes: keeper.bytes() + keeper.sure_room() });
            }
            match intake.admit(len, item.is_put()) {
                Ok(true) => protocol.check_room(len)?,
                refusal => return Ok(refusal.and(Err(Error::Busy))),
            }
            let id = if key.is_some() { keeper.declare(now, protocol, topic) } else { protocol.declare(now, topic) }?;
            Ok(Ok((id, store(now, (keeper, protocol, intake), id, item)?)))
        })?
    }

    /// For a member: declares a topic of messages and retires it under this number, or does neither.
    #[doc(hidden)]
    pub fn retire_unused(&self, topic: &str, number: u64) -> Result<()> {
        self.engine()?.change(|protocol, _, now| {
            protocol.check_next(Some(number), TopicKind::Plain)?;
            protocol.check_room(Prefix::MAX_BYTES)?;
            let id = protocol.declare(now, topic)?;
            protocol.retire_numbered(now, id, number)
        })
    }
}
