//! What a caller can get wrong. Nothing that arrives from the network is an error: it is dropped and counted.

/// A refused call. It has changed nothing, and used up no sequence number.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
#[allow(missing_docs, reason = "each message explains its variant and fields")]
pub enum Error {
    #[error("bad topic {topic:?}: {reason}")]
    BadTopic { topic: String, reason: &'static str },
    #[error("bad name {name:?}: {reason}")]
    BadName { name: String, reason: &'static str },
    #[error("bad setting `{setting}`: it must be {limit}")]
    BadSetting { setting: &'static str, limit: &'static str },
    #[error("topic number {id} was not declared by this publisher")]
    UnknownTopic { id: u32 },
    #[error("{name:?} already belongs to another stream: declare a stream before using its topics alone")]
    TopicTaken { name: String },
    #[error("a publisher can have at most {limit} topics: retire those that have ended, or use more publishers")]
    TooManyTopics { limit: usize },
    #[error("this publisher has declared and retired all the topics that one epoch can: open it again")]
    OutOfTopicNumbers,
    #[error("topic number {id} has been retired: declare a new topic, and use its number")]
    TopicRetired { id: u32 },
    #[error("a message of {bytes} bytes is over the limit of {limit}: split it")]
    MessageTooLarge { bytes: usize, limit: usize },
    #[error("the window is full at {limit_bytes} bytes: publish more slowly, raise its cap or shorten it")]
    WindowFull { limit_bytes: usize },
    #[error("topic number {id} keeps state: use put and delete")]
    KeepsState { id: u32 },
    #[error("topic number {id} keeps no state: declare it as one that does, or use publish")]
    KeepsNoState { id: u32 },
    #[error("a key of {bytes} bytes is refused: it must have from 1 to 255")]
    BadKey { bytes: usize },
    #[error("the state is full at {limit_bytes} bytes: delete some keys, or raise `state_bytes`")]
    StateFull { limit_bytes: usize },
    #[error(
        "number {number} is refused: the next must be at least {least}, and below 2^63. \
         Numbers rise across all of a feed's topics, and begin again only in a new run"
    )]
    BadNumber { number: u64, least: u64 },
    #[error(
        "a member with keyed state cannot jump over numbers {first} to {last}, since its keys would be wrong: \
         call skip_to if they were unused, or else open the member again and load its state"
    )]
    MissedChanges { first: u64, last: u64 },
    #[error(
        "number {number} is refused: this member is loading its state as of number {loading_at}. \
         Load every key under that one number, and call mark_complete before the changes that follow it"
    )]
    MixedLoad { number: u64, loading_at: u64 },
    #[error("this member has finished its run: open it again in the next")]
    RunFinished,
    #[error(
        "a member of a feed must number all that it publishes and retires, or desks would get it from every member"
    )]
    NeedsNumber,
    #[error("only a member of a feed numbers what it publishes: open the publisher as one")]
    NotAMember,
    #[error("each topic of a feed's member is a stream of its own: declare them one by one")]
    SharedStream,
    #[error("the publisher is closed")]
    Closed,
}
