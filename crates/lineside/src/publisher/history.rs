//! What a publisher's application may ask of its history.

use std::time::Duration;

use super::Publisher;
use crate::{HistoryHandle, HistoryProgress, Result};

impl Publisher {
    /// Waits until all that has been published so far has been written to the [history](crate::Config::history_dir) and
    /// synced, or the time is up, and says how far that has got. With a timeout of zero it only looks.
    ///
    /// It is never needed: the history is synced every 50 ms. Call it before telling a source that it may forget something,
    /// and compare `on_disk` with `published`.
    pub fn sync_history(&self, timeout: Duration) -> Result<HistoryProgress> {
        Ok(self.history()?.sync(timeout))
    }

    /// For bindings, which must not keep the publisher from other threads while they wait.
    #[doc(hidden)]
    pub fn history(&self) -> Result<HistoryHandle> {
        // That takes in the messages that wait in the intake.
        self.engine()?.inspect(|_| ());
        let unset = lineside_proto::Error::BadSetting { setting: "history_dir", limit: "set, to keep a history" };
        Ok(self.history.as_ref().ok_or(unset)?.handle())
    }
}
