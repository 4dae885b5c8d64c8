//! Follows one name: holds its live events back while its history is read, and then lets through those that follow on.
//!
//! A publisher's history has each event before that is sent. So a visit reaches past every live event that came before
//! it began, and live events can be dropped freely as long as another visit follows. A live `Loss` is mended in the same way.

use std::collections::VecDeque;
use std::time::Duration;

use lineside_proto::{Cause, Event, Instant, Loss, Source};
use rustc_hash::FxHashSet;

use super::book::{Author, Life};
use super::outbox::{Outbox, Stale};
use super::parcel::Parcel;
use super::reading::{Reader, Reading};
use super::teller::{Item, Teller, loss_of_unnamed};
use super::tending::{Stuck, Survey};
use super::unkept::Unkept;
use super::visit::Found;
use super::{Context, Errand, Peer};

pub(super) struct Track {
    pub author: Author,
    pub stale: Stale,
    pub held: VecDeque<Parcel>,
    pub held_bytes: usize,
    /// It has dealt with every live event that was published before this.
    pub level_at: Instant,
    pub unkept: Unkept,
    /// The topics that the application has had, and that the list lets nobody of the name publish now.
    pub unfed: Stale,
    /// So many of the first that are held came before a visit that has succeeded, or been given up.
    pub vetted: usize,
    /// In a feed: the run and the highest number that have been dropped from those, and when.
    pub dropped: Option<(u64, u64, Instant)>,
    /// Another visit must begin before any more live events are let through.
    pub is_due: bool,
    pub visit: Option<Visiting>,
    /// When a new life was heard, if the live events of earlier ones may still wait to be taken.
    pub new_life_at: Option<Instant>,
    /// Since when live events have been held back.
    pub held_up_since: Option<Instant>,
    pub stuck: Option<Stuck>,
    /// Since when a hole has waited for a member that cannot be read, or is unknown.
    pub lacks_member_since: Option<Instant>,
    pub survey: Survey,
    /// In a feed: the run and the number up to which the live subscriber has given it all events.
    pub live_through: Option<(u64, u64)>,
    /// The same, once it has been given the live events that have been asked for.
    pub polled_through: Option<(u64, u64)>,
    /// See [`Self::bridge_rewind`].
    pub has_bridged_rewind: bool,
    pub tended_at: Instant,
    pub looked_for_heirs_at: Instant,
    /// When none of its publishers was last found to be heard.
    pub unheard_at: Instant,
    /// The lives that were in its histories at the last visit. Those that the book lacks are owed nothing.
    pub seen: FxHashSet<u64>,
    /// Those that their folders' times put well before the subscription began. Their wall clocks may have been slow.
    pub long_over: FxHashSet<u64>,
    /// It is in the bookmark, and has not been heard since.
    pub is_awaited: bool,
    /// Notices that have been queued, and are to be noted in the book once they have been handed over.
    pub doubts_told: Vec<u64>,
    /// Plain publishers that could not be reached, though others of the name could.
    pub given_up: Vec<u64>,
}

pub(super) struct Visiting {
    pub errand: Box<dyn Errand>,
    pub peers: Vec<Peer>,
    /// How many events were held when it began.
    pub covers: usize,
    /// Empty until its first step.
    pub met: FxHashSet<u64>,
    pub step: Option<Found>,
    pub epoch: u64,
    pub reading: Reading,
}

impl Track {
    pub fn new(now: Instant, mut author: Author, is_awaited: bool) -> Self {
        for life in &mut author.lives {
            life.has_shared_streams = life.cursors.values().any(|it| it.stream.is_some());
            // A run outlasts its members, and their receipts.
            life.has_lost = life.has_skipped || (life.has_lost && !author.is_feed);
            life.cursors.values_mut().for_each(|it| it.read_through = it.seq);
        }
        Self {
            is_due: is_awaited && author.lives.iter().any(|it| it.keeps_history && !it.is_out_of_scope),
            author,
            stale: Stale::default(),
            held: VecDeque::new(),
            held_bytes: 0,
            level_at: Instant::default(),
            unkept: Unkept::default(),
            unfed: Stale::default(),
            vetted: 0,
            dropped: None,
            visit: None,
            new_life_at: None,
            held_up_since: None,
            stuck: None,
            lacks_member_since: None,
            survey: Survey::new(now),
            live_through: None,
            polled_through: None,
            has_bridged_rewind: false,
            tended_at: now,
            looked_for_heirs_at: now,
            unheard_at: now,
            seen: FxHashSet::default(),
            long_over: FxHashSet::default(),
            is_awaited,
            doubts_told: Vec::new(),
            given_up: Vec::new(),
        }
    }

    pub fn is_busy(&self) -> bool {
        self.is_due || self.visit.is_some() || !self.held.is_empty()
    }

    pub fn life(&self, epoch: u64) -> Option<&Life> {
        self.author.lives.iter().rfind(|it| it.epoch == epoch)
    }

    /// It adds the life to the book, if that lacks it.
    #[inline]
    pub fn teller<'a>(&'a mut self, epoch: u64, out: &'a mut Outbox) -> Teller<'a> {
        Teller::new(&mut self.author, &mut self.stale, epoch, out)
    }

    /// Whether [`take`](Self::take) would do nothing with a message of this life but [pass] it.
    #[inline]
    pub fn is_flowing(&self, epoch: u64, is_rewind_in_doubt: bool) -> bool {
        let needs_bridge = self.author.is_feed && is_rewind_in_doubt && !self.has_bridged_rewind;
        self.life(epoch).is_some_and(|life| match life.keeps_history {
            true => life.is_joined && !self.is_busy() && !needs_bridge,
            false => life.is_joined && life.is_announced && self.unkept.is_empty(),
        })
    }

    /// Takes a live event of one of its lives. If it gives that back, a notice must be handed over first.
    #[inline]
    pub fn take(&mut self, parcel: Parcel, context: &mut Context<'_>) -> Option<Parcel> {
        let event = parcel.event(context.out.now);
        let epoch = source_of(&event).expect("it is of a life").epoch.0;
        let has_history = match self.life(epoch) {
            Some(life) => life.keeps_history,
            None => self.may_have_history(epoch, context.peers),
        };
        if !has_history {
            return self.take_unkept(epoch, parcel, context);
        }
        self.expect(epoch);
        if !self.is_busy()
            && let Some(is_dealt_with) = self.let_through(event, false, context)
        {
            return context.out.unless(is_dealt_with, parcel);
        }
        // The live subscriber takes it that this has been handed over, and may be about to say that its topic is current.
        let age = if let Event::Message(it) = event { it.age } else { Duration::ZERO };
        if !self.stale.is_for_all
            && (context.out.is_any_behind() || matches!(event, Event::Loss(_)) || age >= context.out.behind_after / 2)
        {
            let since = self.held_up_since.unwrap_or(context.out.now - age);
            self.begin_stale(since, context.out);
            self.stale.add(Loss::UNNAMED, context.out.now - since, context.out);
        }
        // That may be a topic which has no cursor yet.
        let topic = match event {
            Event::Message(it) => Some(it.topic),
            Event::Loss(it) if self.author.is_feed => Some(it.stream),
            _ => None,
        };
        if let Some(topic) = topic.filter(|_| self.stale.is_for_all) {
            self.stale.add(topic, age, context.out);
        }
        self.held_bytes += parcel.bytes();
        context.out.held_bytes += parcel.bytes();
        self.held.push_back(parcel);
        None
    }

    /// Enters a life that keeps a history in the book, so that it gets a notice if that is never read.
    #[inline]
    pub fn expect(&mut self, epoch: u64) {
        if self.life(epoch).is_none() && !self.seen.contains(&epoch) && !self.author.forgotten.contains(&epoch) {
            self.author.lives.push(Life { epoch, keeps_history: true, heard_at: self.tended_at, ..Life::default() });
            self.stuck.iter_mut().for_each(Stuck::renew);
        }
    }

    fn may_have_history(&self, epoch: u64, peers: &[Peer]) -> bool {
        let mut own = peers.iter().filter(|it| it.is_of(&self.author) && it.life() == epoch).peekable();
        let has_had = self.author.lives.iter().any(|it| it.keeps_history);
        // Another member may come back with it.
        self.seen.contains(&epoch) || (own.peek().is_none() && has_had) || own.any(|it| it.keeps_history)
    }

    /// Another visit will read what they were.
    pub fn drop_held(&mut self, out: &mut Outbox) {
        out.held_bytes -= self.held_bytes;
        for parcel in self.held.drain(..) {
            let number = match parcel.shell {
                Event::Message(it) => it.seq.0,
                Event::Retired(it) => it.seq.0,
                Event::Loss(it) => it.last.map_or(0, |it| it.0),
                _ => 0,
            };
            let run = source_of(&parcel.shell).filter(|_| self.author.is_feed).map(|it| it.epoch.0);
            self.dropped = self.dropped.max(run.map(|run| (run, number, out.now)));
            out.spares.give_back(parcel);
        }
        (self.held_bytes, self.vetted, self.is_due) = (0, 0, true);
        self.visit.iter_mut().for_each(|it| it.covers = 0);
    }

    /// Does a little, and queues at most one event that changes the book. Says whether there was anything to do.
    #[inline]
    pub fn step(&mut self, context: &mut Context<'_>) -> bool {
        self.note_doubts(context.out);
        if self.visit.is_some() {
            return self.step_in_visit(context);
        }
        if self.release_unkept(context) {
            return true;
        }
        let Some(parcel) = self.held.pop_front_if(|_| !self.is_due) else { return false };
        let outcome = self.let_through(parcel.event(context.out.now), self.vetted > 0, context);
        if outcome == Some(true) {
            (self.held_bytes, self.vetted) = (self.held_bytes - parcel.bytes(), self.vetted.saturating_sub(1));
            context.out.held_bytes -= parcel.bytes();
            context.out.spares.give_back(parcel);
        } else {
            self.held.push_front(parcel);
            self.is_due = outcome.is_none();
        }
        true
    }

    /// Says whether a live event is dealt with, or `None` if it must wait for a visit.
    #[inline]
    fn let_through(&mut self, event: Event<'_>, is_vetted: bool, context: &mut Context<'_>) -> Option<bool> {
        let epoch = source_of(&event).expect("it is of a life").epoch.0;
        let (is_joined, has_skipped, is_over, is_in_doubt) = match self.life(epoch) {
            Some(life) => (life.is_joined, life.has_skipped, life.is_over, life.is_in_doubt),
            // It is owed nothing.
            None => return Some(true),
        };
        let is_feed = self.author.is_feed;
        if is_feed
            && is_joined
            && context.is_rewind_in_doubt
            && !self.has_bridged_rewind
            && let Some(item) = Item::of(event)
        {
            self.bridge_rewind(epoch, item.seq.saturating_sub(1), context.out.now);
            return None;
        }
        let has_offended = |it: &Peer| it.offends || self.life(epoch).is_some_and(|life| life.has_offended);
        let is_offender = |it: &Peer| it.epoch == epoch && has_offended(it) && it.can_be_visited() && !has_skipped;
        match event {
            _ if is_over => {}
            Event::Loss(loss) if matches!(loss.cause, Cause::Refused | Cause::Overtaken) => {}
            Event::Loss(_) if is_joined && has_skipped => {}
            Event::Loss(_) if !is_vetted => return None,
            // Only its history shows what the list has made the live subscriber pass over.
            Event::Closed(_) if !is_vetted && context.peers.iter().any(is_offender) => return None,
            // The visit has given what it names, or has named that itself.
            Event::Loss(it) if is_joined && it.last.is_some() && !is_feed => return Some(true),
            Event::Loss(Loss { last: None, cause: Cause::Expired | Cause::Overdue, .. }) if is_joined => {
                return Some(true);
            }
            _ if is_joined => {}
            _ if !is_vetted => return None,
            // It is in no history. Nothing can follow its later messages but a notice for the earlier ones.
            _ if !is_in_doubt => {
                self.doubt(epoch, context.out);
                return Some(false);
            }
            _ if context.peers.iter().any(|it| it.is_heard && it.is_of(&self.author) && it.life() == epoch) => {
                self.teller(epoch, context.out).life.skip_history();
            }
            _ => return Some(true),
        }
        Some(pass(&mut self.teller(epoch, context.out), event))
    }

    /// After a reboot, a feed's rewind may have fallen short. All up to this live position counts as dropped, so a visit must read or name it.
    pub fn bridge_rewind(&mut self, run: u64, number: u64, now: Instant) {
        (self.dropped, self.is_due, self.has_bridged_rewind) = (self.dropped.max(Some((run, number, now))), true, true);
    }

    /// Queues the open notices of a life whose history cannot be had for now.
    pub fn doubt(&mut self, epoch: u64, out: &mut Outbox) {
        self.teller(epoch, out).doubt(None, Cause::PublisherGone);
        self.doubts_told.push(epoch);
    }

    #[inline]
    pub fn note_doubts(&mut self, out: &mut Outbox) {
        while let Some(epoch) = self.doubts_told.pop() {
            self.teller(epoch, out).life.is_in_doubt = true;
        }
    }

    #[inline]
    fn step_in_visit(&mut self, context: &mut Context<'_>) -> bool {
        let Self { visit: Some(visit), author, stale, .. } = self else { return false };
        let is_new_step = visit.step.is_none();
        if is_new_step {
            visit.step = visit.errand.poll().map(|it| it.0);
        }
        let Some(step) = &mut visit.step else { return false };
        match *step {
            Found::Met { ref epochs, ref long_over, has_latest } => {
                self.long_over.extend(long_over);
                (visit.met, visit.step) = (epochs.iter().copied().collect(), None);
                if has_latest {
                    self.doubt_the_absent(context);
                }
                return true;
            }
            Found::Done => {
                (self.vetted, self.seen) = (visit.covers, std::mem::take(&mut visit.met));
                // It has passed over those that ended before the subscription began.
                author.lives.retain(|it| it.is_begun() || !it.keeps_history || !self.seen.contains(&it.epoch));
                (self.visit, self.stuck, self.lacks_member_since) = (None, None, None);
                self.survey = Survey::new(context.out.now);
                return true;
            }
            Found::Failed(why) => {
                self.note_failure(context.out.now, why);
                return true;
            }
            Found::Life { epoch, ref mut follows_unknown, .. } if *follows_unknown => {
                *follows_unknown = false;
                // It has no floor until that has been handed over.
                context.out.push(Event::Loss(loss_of_unnamed(&author.name, epoch)));
                return true;
            }
            Found::Life { epoch, born_at, .. } => {
                (visit.epoch, author.latest_birth) = (epoch, author.latest_birth.max(Some(born_at)));
            }
            _ => {}
        }
        let teller = Teller::new(author, stale, visit.epoch, context.out);
        let (peers, present_peers, selection) = (&visit.peers[..], context.peers, context.selection);
        let mut reader = Reader { teller, reading: &mut visit.reading, peers, present_peers, selection };
        let is_dealt_with = match step {
            // If it seemed to have no history, its live events have not waited.
            _ if reader.teller.life.is_over => true,
            Found::Block(block, witness) => {
                (self.stuck, self.lacks_member_since) = (None, None);
                reader.block(block, *witness)
            }
            Found::Life { floor, .. } => reader.begin_life(*floor),
            Found::Hole { through, is_shown_by_topics } => reader.hole(*through, *is_shown_by_topics),
            Found::End { has_closed } => reader.end(*has_closed),
            Found::Head(topics, witness) => {
                if is_new_step {
                    reader.add_unlisted_retirements(topics);
                }
                let life = &*reader.teller.life;
                match self.dropped.filter(|it| it.0 == life.epoch && Some(it.1) > life.floor) {
                    // The members that keep a history trail the one whose messages were dropped.
                    Some((_, _, at)) if reader.teller.out.now - at < super::tending::GRACE => {
                        self.is_due = true;
                        true
                    }
                    Some((_, number, _)) => {
                        reader.hole(number, false);
                        false
                    }
                    None => {
                        let is_dealt_with = reader.head(topics, *witness);
                        reader.teller.life.is_joined = is_dealt_with;
                        is_dealt_with
                    }
                }
            }
            Found::Met { .. } | Found::Survey(_) | Found::Done | Found::Failed(_) => true,
        };
        if is_dealt_with {
            visit.step = None;
        }
        true
    }
}

/// Hands over a live event, unless that repeats something. Says whether it is dealt with.
#[inline]
pub(super) fn pass(teller: &mut Teller<'_>, event: Event<'_>) -> bool {
    match event {
        Event::Loss(loss) if matches!(loss.cause, Cause::Refused | Cause::Overtaken) => teller.pass_on_late(loss),
        _ if teller.life.is_over => {}
        Event::Loss(loss) => teller.pass_on(loss),
        Event::NewEpoch(_) => _ = teller.announce(),
        Event::Closed(_) => teller.end(true),
        _ => return Item::of(event).is_none_or(|item| teller.offer(&item)),
    }
    true
}

/// The life that an event is of, if it has a place in that life's order.
#[inline]
pub(super) fn source_of<'a>(event: &Event<'a>) -> Option<Source<'a>> {
    match *event {
        Event::Message(it) => Some(it.source),
        Event::Loss(it) => Some(it.source),
        Event::Retired(it) => Some(it.source),
        Event::NewEpoch(source) | Event::Closed(source) => Some(source),
        _ => None,
    }
}
