//! When a stream's messages are scheduled: a Poisson process whose rate follows the feed's profile and eras.

use std::sync::Arc;

use crate::chance::{Chance, Purpose};
use crate::file::Feed;
use crate::payload::MIN_PAYLOAD_BYTES;
use crate::time::{FOREVER, Nanos, nanos};

/// What all the streams of a feed have in common.
#[derive(Debug)]
pub(crate) struct Rhythm {
    first_topic: usize,
    /// Messages a second, by era and then by topic within the feed.
    rates: Vec<Vec<f64>>,
    /// Events a second on one stream, for each message a second on its topic.
    events_per_message: f64,
    stretches: Vec<Stretch>,
    burst: u64,
    smallest_bytes: usize,
    sizes: usize,
    tick: Nanos,
    duty: f64,
    duration: Nanos,
}

/// A part of the run within one era in which the profile is a straight line.
#[derive(Debug)]
struct Stretch {
    from_s: f64,
    until_s: f64,
    factor: f64,
    factor_per_s: f64,
    era: usize,
}

impl Rhythm {
    pub(crate) fn new(feed: &Feed, first_topic: usize, seed: u64, rate_div: u32, duration_s: f64) -> Rhythm {
        let stretches = stretches(feed, duration_s);
        let eras = stretches.last().map_or(1, |last| last.era + 1);
        Rhythm {
            first_topic,
            rates: (0..eras).map(|era| rates(feed, first_topic, seed, rate_div, era)).collect(),
            events_per_message: 1.0 / (feed.share * feed.burst) as f64,
            stretches,
            burst: feed.burst as u64,
            smallest_bytes: *feed.size.start(),
            sizes: feed.size.end() - feed.size.start() + 1,
            tick: nanos(feed.tick_ms / 1e3),
            duty: feed.duty,
            duration: nanos(duration_s),
        }
    }

    pub(crate) fn rate(&self, topic: usize, era: usize) -> f64 {
        self.rates[era.min(self.rates.len() - 1)][topic - self.first_topic]
    }

    /// Squeezes a drawn time into the busy part of its tick.
    fn ticked(&self, drawn_s: f64) -> Nanos {
        let drawn = ((drawn_s * 1e9) as Nanos).min(self.duration - 1);
        if self.tick == 0 {
            return drawn;
        }
        let into_tick = drawn % self.tick;
        drawn - into_tick + (into_tick as f64 * self.duty) as Nanos
    }
}

fn rates(feed: &Feed, first_topic: usize, seed: u64, rate_div: u32, era: usize) -> Vec<f64> {
    let chance = Chance::of(seed, Purpose::Rank).with(era);
    let mut by_rank: Vec<usize> = (0..feed.topics).collect();
    by_rank.sort_by_cached_key(|q| chance.with(first_topic + q).unit().to_bits());
    let part = |rank: usize| (rank as f64).powf(-feed.zipf);
    let rate_per_part = feed.rate / f64::from(rate_div) / (1..=feed.topics).map(part).sum::<f64>();
    let mut rates = vec![0.0; feed.topics];
    for (rank, q) in (1..).zip(by_rank) {
        rates[q] = rate_per_part * part(rank);
    }
    rates
}

fn stretches(feed: &Feed, duration_s: f64) -> Vec<Stretch> {
    let era_at = |at_s: f64| if feed.reshuffle_s > 0.0 { (at_s / feed.reshuffle_s) as usize } else { 0 };
    let era_starts = (0..=era_at(duration_s)).map(|era| era as f64 * feed.reshuffle_s);
    let mut cuts: Vec<f64> = era_starts.chain(feed.profile.iter().map(|point| point.0)).chain([duration_s]).collect();
    cuts.retain(|cut| (0.0..=duration_s).contains(cut));
    cuts.sort_by(f64::total_cmp);
    cuts.dedup();

    let stretch = |from_s: f64, until_s: f64| {
        let passed = feed.profile.partition_point(|point| point.0 <= from_s);
        let (before, after) = (feed.profile[passed.max(1) - 1], feed.profile[passed.min(feed.profile.len() - 1)]);
        let factor_per_s = if after.0 > before.0 { (after.1 - before.1) / (after.0 - before.0) } else { 0.0 };
        let factor = before.1 + factor_per_s * (from_s - before.0);
        Stretch { from_s, until_s, factor, factor_per_s, era: era_at(from_s.midpoint(until_s)) }
    };
    cuts.windows(2).map(|pair| stretch(pair[0], pair[1])).collect()
}

/// One stream's messages through the whole run, as if its publisher were never down.
#[derive(Clone, Debug)]
pub(crate) struct Arrivals {
    rhythm: Arc<Rhythm>,
    topic_in_feed: usize,
    gaps: Chance,
    sizes: Chance,
}

/// A place among a stream's messages.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Cursor {
    /// How many messages come before this one.
    pub(crate) index: u64,
    /// When this one is scheduled, or [`FOREVER`] past the last.
    pub(crate) at: Nanos,
    drawn_s: f64,
    stretch: usize,
}

impl Arrivals {
    pub(crate) fn new(rhythm: Arc<Rhythm>, seed: u64, topic: usize, stream: usize) -> Arrivals {
        let chance = |purpose| Chance::of(seed, purpose).with(stream);
        let topic_in_feed = topic - rhythm.first_topic;
        Arrivals { rhythm, topic_in_feed, gaps: chance(Purpose::Arrival), sizes: chance(Purpose::Size) }
    }

    pub(crate) fn first(&self) -> Cursor {
        let mut cursor = Cursor { index: 0, at: 0, drawn_s: 0.0, stretch: 0 };
        self.draw_event(&mut cursor);
        cursor
    }

    pub(crate) fn advance(&self, cursor: &mut Cursor) {
        cursor.index += 1;
        if self.rhythm.burst == 1 || cursor.index.is_multiple_of(self.rhythm.burst) {
            self.draw_event(cursor);
        }
    }

    pub(crate) fn size(&self, cursor: &Cursor) -> usize {
        let drawn = self.sizes.with(cursor.index as usize).below(self.rhythm.sizes);
        (self.rhythm.smallest_bytes + drawn).max(MIN_PAYLOAD_BYTES)
    }

    /// Moves on until the area under the rate equals an exponential draw.
    fn draw_event(&self, cursor: &mut Cursor) {
        let rhythm = &*self.rhythm;
        let mut area = self.gaps.with(cursor.index as usize).exponential();
        while let Some(stretch) = rhythm.stretches.get(cursor.stretch) {
            let base = rhythm.rates[stretch.era][self.topic_in_feed] * rhythm.events_per_message;
            let slope = base * stretch.factor_per_s;
            let rate = base * stretch.factor + slope * (cursor.drawn_s - stretch.from_s);
            let left_s = stretch.until_s - cursor.drawn_s;
            let area_left = (rate + slope * left_s / 2.0) * left_s;
            if area < area_left {
                // The root of a quadratic, in the form that stays exact as the slope nears 0.
                let final_rate = if slope == 0.0 { rate } else { (rate * rate + 2.0 * slope * area).max(0.0).sqrt() };
                cursor.drawn_s = (cursor.drawn_s + 2.0 * area / (rate + final_rate)).min(stretch.until_s);
                cursor.at = rhythm.ticked(cursor.drawn_s);
                return;
            }
            area -= area_left;
            cursor.drawn_s = stretch.until_s;
            cursor.stretch += 1;
        }
        cursor.at = FOREVER;
    }
}
