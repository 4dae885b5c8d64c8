//! A subscriber that resumes from a bookmark.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use lineside_history::Bookmark;
use lineside_history::follow::{Clocks, Errand, Follower, Limits, Peer, Plan, Surroundings, TEND_EVERY};
use lineside_proto::{Event, Instant};

use super::bookmark_file::BookmarkFile;
use super::errands::Errands;
use crate::audit::Audit;
use crate::error::Doing;
use crate::sys::{Birthplace, HeldSignals};
use crate::{Config, Error, Result, Subscriber, clock, transport};

/// While a history is being read, live events are taken in this often, and so many at a time.
const PULL_EVERY: Duration = Duration::from_micros(500);
const PULL_AT_MOST: usize = 1024;

/// Live events that wait for histories may take one part in so many of the subscriber's `held_bytes`.
const HELD_ONE_IN: usize = 2;

/// A call ends this long after its timeout, even if events that are dropped as copies keep coming.
const OVERRUN: Duration = Duration::from_millis(10);

/// Where a [`DurableSubscriber`] begins.
#[derive(Debug, Clone, Default)]
#[non_exhaustive]
pub enum Start {
    /// With what is published from now on.
    #[default]
    Now,
    /// With what has been published since this time, by this host's clock. It errs early, by about a round trip.
    At(SystemTime),
    /// Just after the last event before the bookmark was taken.
    After(Bookmark),
}

impl Start {
    /// For bindings, in which either may be left out.
    #[doc(hidden)]
    pub fn new(bookmark: Option<&str>, since: Option<SystemTime>) -> Result<Self> {
        Ok(match bookmark {
            Some(text) => Self::After(text.parse()?),
            None => since.map_or(Self::Now, Self::At),
        })
    }
}

/// A subscriber that can stop, and go on later from where it was.
///
/// It reads what it has missed from the [histories](Config::history_dir) of the publishers, and then joins their live
/// messages. Each message after its bookmark comes once and in order, or is named in a [`Loss`](Event::Loss).
/// Its topics are [`Behind`](Event::Behind) until it has caught up.
///
/// ```no_run
/// use lineside::{Config, DurableSubscriber, Start};
///
/// let mut desk = DurableSubscriber::open_with_file(&Config::load()?, &["timetable.>"], "desk.bookmark", Start::Now)?;
/// loop {
///     while let Some(event) = desk.next(std::time::Duration::from_millis(100))? {
///         println!("{event:?}");
///     }
///     desk.save()?;
/// }
/// # Ok::<(), lineside::Error>(())
/// ```
pub struct DurableSubscriber {
    follower: Follower,
    around: Around,
    file: Option<BookmarkFile>,
    birthplace: Birthplace,
    boot: Option<u64>,
    tended_at: Instant,
    pulled_at: Instant,
    /// When it last took only the notices that overtake.
    looked_at: Instant,
    /// Present while the live subscriber's last batch has more.
    batch: Option<Lent>,
    audit: Option<Audit>,
}

struct Lent {
    /// Whether it has every event that waited.
    has_all: bool,
}

struct Around {
    live: Subscriber,
    errands: Errands,
    /// Each errand has a clone.
    token: Arc<()>,
}

impl DurableSubscriber {
    /// Subscribes to these patterns. A bookmark must be of the same ones.
    pub fn open(config: &Config, patterns: &[&str], start: Start) -> Result<Self> {
        let (mut live, boot) =
            (Subscriber::unaudited(config, transport::open_for_subscriber(config)?)?, clock::boot_id());
        let (patterns, now) = (Vec::from_iter(patterns.iter().map(|&it| it.to_owned())), clocks(boot));
        if patterns.is_empty() {
            return Err(Error::BadBookmark { problem: "a bookmark needs at least one pattern".to_owned() });
        }
        let begin = |ago| Bookmark::new(&config.bus, patterns.clone(), now, ago);
        let bookmark = match start {
            Start::Now => begin(Duration::ZERO),
            Start::At(time) => begin(
                time.elapsed()
                    .map_err(|_| Error::BadBookmark { problem: "the time to begin at is in the future".to_owned() })?,
            ),
            Start::After(bookmark) => bookmark.check(&config.bus, &patterns).map(|()| bookmark)?,
        };
        let limits = Limits { held_bytes: held_bytes(&live), ..Limits::default() };
        let (follower, rewind_to) = Follower::new(bookmark, now, config.behind_after, limits);
        live.change(|_, protocol| protocol.leave_past_to_histories())?;
        for pattern in &patterns {
            live.change(|now, protocol| protocol.subscribe(now, pattern, now - rewind_to))??;
        }
        let around = Around { errands: Errands::new(config, live.keys_in_use()?), live, token: Arc::default() };
        let audit = Audit::open(config, "durable", &around.live)?;
        let (file, batch, tended_at, pulled_at, looked_at) = Default::default();
        let birthplace = Birthplace::here();
        Ok(Self { follower, around, file, birthplace, boot, tended_at, pulled_at, looked_at, batch, audit })
    }

    /// Resumes from the bookmark in a file. If there is no such file, it begins at `first_start` and [saves](Self::save)
    /// that place at once. A file that is not a whole bookmark is an error, and is left as it is. So is one that
    /// another subscriber is using.
    pub fn open_with_file(
        config: &Config,
        patterns: &[&str],
        file: impl AsRef<Path>,
        first_start: Start,
    ) -> Result<Self> {
        let path = std::path::absolute(file).doing("find the bookmark's file")?;
        let in_file = |problem: String| Error::BadBookmark { problem: format!("{}: {problem}", path.display()) };
        let (file, bookmark) = BookmarkFile::open(&path).map_err(|error| in_file(error.to_string()))?;
        let start = bookmark.map_or(first_start, Start::After);
        let mut subscriber = Self::open(config, patterns, start).map_err(|error| match error {
            Error::BadBookmark { problem } => in_file(problem),
            other => other,
        })?;
        file.write(&subscriber.bookmark()).map_err(|error| in_file(format!("cannot write it: {error}")))?;
        subscriber.file = Some(file);
        Ok(subscriber)
    }

    /// The next event. It is `None` if the time ran out, or a signal arrived.
    #[inline]
    pub fn next(&mut self, timeout: Duration) -> Result<Option<Event<'_>>> {
        self.birthplace.check()?;
        let began_at = clock::now();
        let (mut now, mut is_last_look, mut signals) = (began_at, false, None);
        if !self.follower.is_hungry() && now - self.looked_at.max(self.tended_at) >= TEND_EVERY {
            self.take_overtaking_notices(now)?;
        }
        loop {
            if self.follower.is_hungry() && now - self.tended_at >= TEND_EVERY {
                self.tend(now);
                now = clock::now();
            }
            if self.follower.is_hungry() && (self.batch.is_some() || now - self.pulled_at >= PULL_EVERY) {
                self.pull(&mut now, Duration::ZERO)?;
            }
            if self.follower.advance(now, &mut self.around) {
                let event = self.follower.event(now);
                self.audit.iter().for_each(|it| it.note_event(now, event));
                return Ok(Some(event));
            }
            if is_last_look {
                return Ok(None);
            }
            let look_every = if Arc::strong_count(&self.around.token) > 1 { PULL_EVERY } else { TEND_EVERY };
            let (left, is_poll) = (timeout.saturating_sub(now - began_at), self.batch.is_none());
            // From the first wait on, a signal is seen even if it comes between two waits.
            let signals = signals.get_or_insert_with(|| HeldSignals::for_wait(timeout));
            let has_taken = self.pull(&mut now, left.min(look_every))?;
            is_last_look = (is_poll && !has_taken && left <= look_every)
                || now - began_at >= timeout.saturating_add(OVERRUN)
                || (self.follower.is_hungry() && signals.come_within(Duration::ZERO));
        }
    }

    /// For bindings: the last event that [`next`](Self::next) gave, with its age as of now.
    #[doc(hidden)]
    pub fn last(&self) -> Event<'_> {
        self.follower.event(clock::now())
    }

    /// The place just after the last event that [`next`](Self::next) gave. Store it together with whatever those events
    /// have changed, as its text, and each message then takes effect exactly once.
    pub fn bookmark(&self) -> Bookmark {
        self.follower.bookmark(clocks(self.boot))
    }

    /// Replaces the bookmark in the file that it was [opened with](Self::open_with_file), and waits for the disk. After a
    /// crash, the events since the last call come again.
    pub fn save(&self) -> Result<()> {
        self.birthplace.check()?;
        let unnamed =
            || Error::BadBookmark { problem: "it was opened with no file to save its bookmark in".to_owned() };
        self.file.as_ref().ok_or_else(unnamed)?.write(&self.bookmark()).doing("save the bookmark")
    }

    /// For a command that is stopping: whether it has yet to hand over, or to name, something of a history.
    #[doc(hidden)]
    pub fn is_catching_up(&self) -> bool {
        self.follower.is_catching_up()
    }

    /// For a command, which asks it how the bus is heard.
    #[doc(hidden)]
    pub fn live(&mut self) -> &mut Subscriber {
        &mut self.around.live
    }

    fn tend(&mut self, now: Instant) {
        self.tended_at = now;
        self.list_peers();
        let lag = self.around.live.lag().unwrap_or(Duration::MAX);
        self.follower.set_held_bytes(held_bytes(&self.around.live));
        self.follower.tend(now, lag, &mut self.around);
        self.report(now);
    }

    /// Makes the counters, and what publishers are told, describe what the application has been handed.
    fn report(&self, now: Instant) {
        let (handover, readings) = self.follower.handover(now);
        self.around.live.note_handover(now, handover, readings);
    }

    fn list_peers(&mut self) {
        let peers = self.around.live.look(|now, protocol| protocol.acquaintances(now).map(Peer::from).collect());
        self.follower.set_peers(peers.unwrap_or_default());
    }

    /// While the application works through a run of notices, a `Behind` still goes ahead of them.
    fn take_overtaking_notices(&mut self, now: Instant) -> Result<()> {
        (self.looked_at, self.batch) = (now, None);
        let notices = self.around.live.poll_at_most(PULL_AT_MOST, Duration::ZERO)?.overtaking();
        if notices.fold(false, |needs_peers, (event, _)| needs_peers | self.follower.take_live(now, event)) {
            self.list_peers();
        }
        self.report(now);
        Ok(())
    }

    /// Takes live events one at a time, until one is to be handed over or their batch ends. The rest stay with the live
    /// subscriber, which so judges their freshness as it does for any application. Says whether there were any.
    ///
    /// It keeps `now` up to date, but reads no clock if the first event is to be handed over, as it usually is.
    #[inline]
    fn pull(&mut self, now: &mut Instant, timeout: Duration) -> Result<bool> {
        if self.batch.is_none() {
            self.follower.note_poll();
            let has_all = self.around.live.poll_at_most(PULL_AT_MOST, timeout)?.left() < PULL_AT_MOST;
            (self.batch, *now) = (Some(Lent { has_all }), clock::now());
        }
        let mut has_taken = false;
        loop {
            let mut batch = self.around.live.rest();
            let Some(event) = batch.next() else {
                if self.batch.take().is_some_and(|it| it.has_all) && batch.is_used_up() {
                    self.follower.note_none_waits();
                }
                *now = clock::now();
                self.pulled_at = *now;
                return Ok(has_taken);
            };
            has_taken = true;
            if self.follower.take_live(*now, event) {
                self.list_peers();
            }
            if !self.follower.digest(*now, &mut self.around) {
                return Ok(true);
            }
            *now = clock::now();
        }
    }
}

impl Drop for DurableSubscriber {
    /// For the live subscriber's farewell.
    fn drop(&mut self) {
        self.report(clock::now());
    }
}

impl Surroundings for Around {
    fn start(&mut self, plan: Plan) -> Box<dyn Errand> {
        self.errands.start(plan, Arc::clone(&self.token))
    }

    fn is_published(&self, topic: &str) -> bool {
        self.live.look(|_, protocol| protocol.is_published(topic)).unwrap_or_default()
    }

    fn histories_with(&self, pattern: &str) -> Vec<(String, bool)> {
        let own = |(name, is_feed): (&str, bool)| (name.to_owned(), is_feed);
        self.live.look(|_, protocol| protocol.histories_with(pattern).map(own).collect()).unwrap_or_default()
    }
}

/// What does not fit is read from the histories too.
fn held_bytes(live: &Subscriber) -> usize {
    Limits::default().held_bytes.min(live.most_held_bytes() / HELD_ONE_IN)
}

fn clocks(boot: Option<u64>) -> Clocks {
    Clocks { boot, monotonic: clock::now(), wall: super::wall_clock() }
}
