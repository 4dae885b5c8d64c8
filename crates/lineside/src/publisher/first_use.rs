//! For bindings that declare a topic at its first use. A use that is refused must not leave the topic behind.

use lineside_proto::{self as proto, Seq, TopicId};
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
            intake.check_number(TopicId(u32::MAX), item)?;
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
}
