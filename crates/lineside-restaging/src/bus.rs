//! The real publishers of a replay.

use std::collections::HashMap;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use lineside::transport::{Multicast, Transport, open_for_publisher, open_on_each_lan};
use lineside::{Config, Publisher, Result, TopicId};
use nix::sys::resource::{Resource, getrlimit, setrlimit};

use super::prompter::Stage;
use super::step::{Ending, Kind, PartId, Step};

/// A publisher has about nine descriptors.
const FILES_PER_PUBLISHER: u64 = 16;
const FILES_WANTED: u64 = 1 << 15;

pub struct Bus<'a> {
    config: Config,
    /// Sleeps for so long, and says false if the replay has been told to stop.
    sleep: &'a dyn Fn(Duration) -> bool,
    started: Instant,
    publishers: HashMap<PartId, (Publisher, HashMap<String, TopicId>)>,
    /// Closing a publisher takes a while, which the others must not wait for.
    leaving: Vec<JoinHandle<Result<()>>>,
    first_failure: Result<()>,
    /// For want of descriptors.
    most_publishers: usize,
}

impl<'a> Bus<'a> {
    pub fn new(config: Config, sleep: &'a dyn Fn(Duration) -> bool) -> anyhow::Result<Self> {
        let most_publishers = (raise_file_limit()? / FILES_PER_PUBLISHER).try_into()?;
        let (started, publishers, leaving) = (Instant::now(), HashMap::new(), Vec::new());
        Ok(Self { config, sleep, started, publishers, leaving, first_failure: Ok(()), most_publishers })
    }

    /// Waits for those that have closed, and fails if any could not send. The receipt is empty: a replay stages losses and
    /// crashes on purpose, so desks' reports say nothing of the network.
    pub fn await_closes(mut self) -> Result<lineside::Receipt> {
        self.join(self.leaving.len());
        self.first_failure.map(|()| lineside::Receipt::default())
    }

    /// To wait for a closing publisher's port would freeze all the others. Desks with `peers` hear of any other from them.
    fn open_transport(&mut self) -> Result<Box<dyn Transport>> {
        self.join(0);
        self.join((1 + self.publishers.len() + self.leaving.len()).saturating_sub(self.most_publishers));
        let taken = self.publishers.len() + self.leaving.len();
        if self.config.unicast_ports.is_some() || taken < self.config.publisher_ports().iter().count() {
            return open_for_publisher(&self.config);
        }
        open_on_each_lan(&self.config, Multicast::open)
    }

    /// Takes the outcome of the first so many closes, and of any that have finished.
    fn join(&mut self, count: usize) {
        let mut place = 0..;
        for thread in self.leaving.extract_if(.., |it| place.next() < Some(count) || it.is_finished()) {
            if let (Ok(Err(error)), Ok(())) = (thread.join(), &self.first_failure) {
                self.first_failure = Err(error);
            }
        }
    }

    fn end(&mut self, part: PartId, ending: Ending) {
        let Some((publisher, _)) = self.publishers.remove(&part) else { return };
        if ending == Ending::Crash {
            return publisher.stage_crash();
        }
        publisher.stage_close();
        publisher.stage_stall(false);
        self.leaving.push(thread::spawn(|| publisher.close().map(drop)));
    }
}

impl Stage for Bus<'_> {
    fn own_name(&self) -> String {
        format!("replay-{}", std::process::id())
    }

    fn now(&self) -> Duration {
        self.started.elapsed()
    }

    fn wait(&mut self, time: Duration) -> bool {
        (self.sleep)(time)
    }

    fn perform(&mut self, part: PartId, step: &Step) -> Result<()> {
        if let Step::Open { name } | Step::OpenDeaf { name } = step {
            let transport = self.open_transport()?;
            let publisher =
                Publisher::stage_open(&self.config, name, transport, matches!(step, Step::OpenDeaf { .. }))?;
            self.publishers.insert(part, (publisher, HashMap::new()));
        }
        let Some((publisher, ids)) = self.publishers.get_mut(&part) else { return Ok(()) };
        match step {
            Step::Declare { topic, kind: Kind::State } => {
                _ = ids.insert(topic.clone(), publisher.declare_state(topic)?)
            }
            Step::Declare { topic, kind: Kind::Plain { stream } } => {
                _ = ids.insert(topic.clone(), publisher.declare_stream(stream, &[topic])?[0])
            }
            Step::Publish { topic, payload } => _ = publisher.publish(ids[topic], payload)?,
            Step::Change { topic, key, value: Some(value) } => _ = publisher.put(ids[topic], key, value)?,
            Step::Change { topic, key, value: None } => _ = publisher.delete(ids[topic], key)?,
            Step::Retire { topic } => ids.remove(topic).map_or(Ok(()), |id| publisher.retire(id))?,
            Step::Lose { topic, count } => publisher.stage_loss(ids[topic], (*count).try_into().unwrap_or(u32::MAX))?,
            Step::Complete => publisher.mark_complete(),
            Step::Stall | Step::Resume => publisher.stage_stall(matches!(step, Step::Stall)),
            Step::End(ending) => self.end(part, *ending),
            Step::ShortenStall(length) => publisher.stage_stall_of(*length),
            Step::Hear => publisher.stage_hearing(),
            Step::Open { .. } | Step::OpenDeaf { .. } => {}
            Step::ShowStall | Step::Pause | Step::AwaitFetches | Step::KeepOrder { .. } => {}
        }
        Ok(())
    }

    fn has_sent_all(&self, part: PartId) -> Result<bool> {
        self.publishers.get(&part).map_or(Ok(true), |it| it.0.has_sent_all())
    }
}

/// Returns the new limit.
fn raise_file_limit() -> nix::Result<u64> {
    let (soft, hard) = getrlimit(Resource::RLIMIT_NOFILE)?;
    let wanted = FILES_WANTED.clamp(soft, hard);
    Ok(setrlimit(Resource::RLIMIT_NOFILE, wanted, hard).map_or(soft, |()| wanted))
}
