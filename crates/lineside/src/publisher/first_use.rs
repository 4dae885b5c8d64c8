//! For bindings that declare a topic at its first use. A use that is refused must not leave the topic behind.

use lineside_proto::{self as proto, TopicId};
use lineside_state::Keeper;

use super::Publisher;
use super::item::Item;
use crate::Result;

impl Publisher {
    /// Fails as the first message of a new topic would, or with a key, its first change. Without `bytes` that is a delete.
    /// A lack of room that passes by itself is not looked for.
    #[doc(hidden)]
    pub fn check_first_use(&self, number: Option<u64>, key: Option<&str>, bytes: Option<&[u8]>) -> Result<()> {
        let item = key.map_or(Item::message(bytes.unwrap_or_default()), |key| Item::change(key, bytes));
        let item = Item { number, ..item };
        self.engine()?.change_state(|keeper, _, intake, _| {
            let cost = item.check()? + Keeper::KEY_OVERHEAD_BYTES;
            intake.check_number(TopicId(u32::MAX), item)?;
            if item.is_put() && cost > keeper.sure_room() {
                return Err(proto::Error::StateFull { limit_bytes: keeper.bytes() + keeper.sure_room() });
            }
            Ok(())
        })
    }
}
