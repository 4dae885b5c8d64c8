//! Somebody on a desk's cable, who reads its packets, repeats and reorders them, and plays old ones again.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use lineside_testnet::{Packet, Tap};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::clients::WATERMARK;

const KEPT_PACKETS: usize = 20_000;
/// A packet held for longer is lost. On a quiet cable it could otherwise arrive in the middle of a cut.
const LONGEST_DELAY: Duration = Duration::from_millis(40);

/// Returns a count of the datagrams in which a message could be read.
pub(super) fn meddle(tap: &Tap, seed: u64) -> Arc<AtomicU64> {
    let legible = Arc::<AtomicU64>::default();
    let count = Arc::clone(&legible);
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let mut kept: Vec<Packet> = Vec::new();
    let mut held_back: Vec<(Instant, Packet)> = Vec::new();
    tap.set_filter(move |packet| {
        count.fetch_add(packet.contains(WATERMARK).into(), Ordering::Relaxed);
        if kept.len() < KEPT_PACKETS && random.random_ratio(1, 20) {
            kept.push(packet.clone());
        }
        let mut passed = Vec::new();
        match random.random_range(0..100) {
            0..3 => held_back.push((Instant::now(), packet)),
            3..6 => passed.extend([packet.clone(), packet]),
            6..9 => passed.extend([packet].into_iter().chain(kept.choose(&mut random).cloned())),
            9..20 => {
                let recent = held_back.drain(..).filter(|(since, _)| since.elapsed() <= LONGEST_DELAY);
                passed.extend([packet].into_iter().chain(recent.map(|(_, packet)| packet)));
            }
            _ => passed.push(packet),
        }
        passed
    });
    legible
}
