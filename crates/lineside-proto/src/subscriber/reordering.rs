//! Tells an answer that the network has reordered from one that sat in a queue.
//!
//! Both are late. But a queue keeps its order and is a reason to ask for less, whereas on a path that only reorders,
//! asking for less and less often is what loses messages.

/// So many overtaken packets may be remembered, to make up for those that later fetches seem to lose.
const MAX_OVERTAKEN: u32 = 256;

#[derive(Debug, Default)]
pub(super) struct Reordering {
    /// The publisher has finished with every fetch before this one.
    answering: u32,
    overtaken: u32,
    has_been_seen: bool,
}

impl Reordering {
    /// A packet of this fetch has come. Says whether something that was sent after it came first.
    pub fn was_overtaken(&mut self, id: u32) -> bool {
        let is_older = self.advance_to(id);
        self.overtaken = (self.overtaken + u32::from(is_older)).min(MAX_OVERTAKEN);
        is_older
    }

    /// Whether this path has ever reordered, so that a late heartbeat is no sign of a queue.
    pub fn has_been_seen(&self) -> bool {
        self.has_been_seen
    }

    /// The publisher has said that this fetch is over.
    pub fn finish(&mut self, id: u32) {
        self.advance_to(id.wrapping_add(1));
    }

    /// How many of the packets that a fetch still lacks are probably just overtaken, as others were.
    pub fn excuse(&mut self, lacking: u32) -> u32 {
        let excused = lacking.min(self.overtaken);
        self.overtaken -= excused;
        excused
    }

    fn advance_to(&mut self, id: u32) -> bool {
        let is_older = id.wrapping_sub(self.answering).cast_signed() < 0;
        self.has_been_seen |= is_older;
        self.answering = if is_older { self.answering } else { id };
        is_older
    }
}
