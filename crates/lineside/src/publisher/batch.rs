//! Publishing many messages in one call.

use lineside_proto::TopicId;

use super::Publisher;
use super::engine::IfBusy;
use super::item::Item;
use crate::Error;

/// So many messages share one turn of the intake's lock, and one reading of the clock.
const MESSAGES_IN_A_TURN: usize = 64;

/// A message of a batch was refused. Those before it are published, and those after it were not tried.
#[derive(Debug, thiserror::Error)]
#[error("{error}")]
pub struct BatchError {
    /// How many are published, which is also the index of the one that was refused.
    pub accepted: usize,
    /// Why it was refused.
    pub error: Error,
}

impl Publisher {
    /// Publishes messages in order, up to the first that is refused. It waits as [`publish`](Self::publish) does, and costs
    /// less for each message. The messages of other threads may come between these, and desks get each by itself.
    pub fn publish_batch(&self, messages: &[(TopicId, &[u8])]) -> Result<(), BatchError> {
        self.send_batch(messages, IfBusy::Wait)
    }

    /// Like [`publish_batch`](Self::publish_batch), but where that would wait, it stops with [`Error::Busy`].
    pub fn try_publish_batch(&self, messages: &[(TopicId, &[u8])]) -> Result<(), BatchError> {
        self.send_batch(messages, IfBusy::Fail)
    }

    fn send_batch(&self, messages: &[(TopicId, &[u8])], if_busy: IfBusy) -> Result<(), BatchError> {
        let (engine, mut turn) = (self.engine().map_err(|error| BatchError { accepted: 0, error })?, None);
        for (accepted, &(topic, payload)) in messages.iter().enumerate() {
            turn.take_if(|_| accepted % MESSAGES_IN_A_TURN == 0);
            let outcome = engine.publish_in_turn(&mut turn, topic, Item::message(payload), if_busy);
            outcome.map_err(|error| BatchError { accepted, error })?;
        }
        Ok(())
    }
}
