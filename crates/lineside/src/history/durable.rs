//! A subscriber that resumes from a bookmark.

use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use lineside_history::Bookmark;
use lineside_history::follow::{Clocks, Errand, Follower, Peer, Plan, Surroundings, TEND_EVERY};
use lineside_proto::{Event, Instant};

use super::errands::Errands;
use crate::audit::Audit;
use crate::error::Doing;
use crate::sys::Birthplace;
use crate::{Config, Error, Result, Subscriber, clock, transport};

/// While a history is being read, live events are taken in this often, and so many at a time.
const PULL_EVERY: Duration = Duration::from_micros(500);
const PULL_AT_MOST: usize = 1024;

/// For each publisher, while its history is read. What does not fit is read from the history too.
const MOST_HELD_BYTES: usize = 32 << 20;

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
    file: Option<PathBuf>,
    birthplace: Birthplace,
    boot: Option<u64>,
    tended_at: Instant,
    pulled_at: Instant,
    audit: Option<Audit>,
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
        let (follower, rewind_to) =
            Follower::new(bookmark, now, config.behind_after, MOST_HELD_BYTES.min(config.held_bytes));
        live.change(|_, protocol| protocol.leave_past_to_histories())?;
        for pattern in &patterns {
            live.change(|now, protocol| protocol.subscribe(now, pattern, now - rewind_to))??;
        }
        let around = Around { live, errands: Errands::new(config)?, token: Arc::default() };
        let audit = Audit::open(config, "durable", &around.live)?;
        let (tended_at, pulled_at) = Default::default();
        Ok(Self { follower, around, file: None, birthplace: Birthplace::here(), boot, tended_at, pulled_at, audit })
    }

    /// Resumes from the bookmark in a file. If there is no such file, it begins at `first_start` and [saves](Self::save)
    /// that place at once. A file that is not a whole bookmark is an error, and is left as it is.
    pub fn open_with_file(
        config: &Config,
        patterns: &[&str],
        file: impl AsRef<Path>,
        first_start: Start,
    ) -> Result<Self> {
        let file = std::path::absolute(file).doing("find the bookmark's file")?;
        let in_file = |problem: String| Error::BadBookmark { problem: format!("{}: {problem}", file.display()) };
        let start = match file.symlink_metadata() {
            Err(error) if error.kind() == io::ErrorKind::NotFound => first_start,
            _ => Start::After(read(&file).map_err(in_file)?),
        };
        let mut subscriber = Self::open(config, patterns, start).map_err(|error| match error {
            Error::BadBookmark { problem } => in_file(problem),
            other => other,
        })?;
        write(&file, &subscriber.bookmark()).map_err(|error| in_file(format!("cannot write it: {error}")))?;
        subscriber.file = Some(file);
        Ok(subscriber)
    }

    /// The next event. It is `None` if the time ran out, or a signal arrived.
    #[inline]
    pub fn next(&mut self, timeout: Duration) -> Result<Option<Event<'_>>> {
        self.birthplace.check()?;
        let began_at = clock::now();
        let (mut now, mut is_last_look) = (began_at, false);
        loop {
            if self.follower.is_hungry() && now - self.tended_at >= TEND_EVERY {
                self.tend(now);
            }
            if self.follower.is_hungry() && now - self.pulled_at >= PULL_EVERY {
                self.pull(Duration::ZERO)?;
                now = self.pulled_at;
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
            let (left, asked_at) = (timeout.saturating_sub(now - began_at), now);
            let wait = left.min(look_every);
            let is_empty = self.pull(wait)? == 0;
            now = self.pulled_at;
            let has_ended = wait == left || now - asked_at < wait;
            is_last_look = (is_empty && has_ended) || now - began_at >= timeout.saturating_add(OVERRUN);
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
        write(self.file.as_ref().ok_or_else(unnamed)?, &self.bookmark()).doing("save the bookmark")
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
        self.follower.tend(now, lag, &mut self.around);
    }

    fn list_peers(&mut self) {
        let peers = self.around.live.look(|now, protocol| protocol.acquaintances(now).map(Peer::from).collect());
        self.follower.set_peers(peers.unwrap_or_default());
    }

    /// Says how many live events it has taken.
    fn pull(&mut self, timeout: Duration) -> Result<usize> {
        let mut batch = self.around.live.poll_at_most(PULL_AT_MOST, timeout)?;
        let (now, mut count, mut needs_peers) = (clock::now(), 0, false);
        for event in &mut batch {
            needs_peers |= self.follower.take_live(now, event);
            count += 1;
        }
        if count < PULL_AT_MOST && batch.is_used_up() {
            self.follower.note_none_waits();
        }
        if needs_peers {
            self.list_peers();
        }
        self.pulled_at = now;
        Ok(count)
    }
}

impl Surroundings for Around {
    fn start(&mut self, plan: Plan) -> Box<dyn Errand> {
        self.errands.start(plan, Arc::clone(&self.token))
    }

    fn permits(&self, peer: &Peer, topic: &str) -> bool {
        let permits = |hosts| self.live.look(|_, protocol| protocol.would_permit(&peer.name, hosts, topic));
        peer.hosts.and_then(permits).unwrap_or(false)
    }
}

fn clocks(boot: Option<u64>) -> Clocks {
    Clocks { boot, monotonic: clock::now(), wall: super::wall_clock() }
}

fn read(file: &Path) -> Result<Bookmark, String> {
    // A device or a pipe may never end.
    if !file.metadata().map_err(|error| error.to_string())?.is_file() {
        return Err("it is not a plain file".to_owned());
    }
    std::fs::read_to_string(file).map_err(|error| error.to_string())?.parse::<Bookmark>().map_err(|it| it.to_string())
}

/// A crash leaves the old bookmark or the new.
fn write(file: &Path, bookmark: &Bookmark) -> io::Result<()> {
    let file = file.canonicalize().unwrap_or_else(|_| file.to_owned());
    let draft = file.with_added_extension("lineside-draft");
    let mut out = std::fs::File::create(&draft)?;
    out.write_all(format!("{bookmark}\n").as_bytes())?;
    out.sync_all()?;
    std::fs::rename(draft, &file)?;
    file.parent().map_or(Ok(()), |folder| std::fs::File::open(folder)?.sync_all())
}
