//! Turns a tiny world into one whose topics are retired, while desks are slow, set a `max_age` and renew their
//! subscriptions. Its draws are its own.

use super::dice::Dice;

/// The tiny worlds from this seed on are such, and have no state.
pub const FIRST_SEED_WITH_RETIREMENTS: u64 = 4_000_000_000_000_000;

/// The window outlasts every fault, since the checker has no rules for a desk that misses a topic altogether.
pub(super) fn with_retirements(text: &str, seed: u64, duration_s: f64, window_s: f64) -> String {
    let mut dice = Dice::new(seed, "retirements", 0);
    let rewrite = |line: &str| match line {
        "[[feed]]" => format!("{line}\nretire_every = {}\n", dice.count(1, 100)),
        "[[desks]]" if dice.one_in(2) => format!("{line}\nmax_age_ms = {}\n", dice.count(300, 2000)),
        _ if line.starts_with("window_s") => format!("window_s = {}\n", window_s.max(duration_s + 1.0)),
        _ => format!("{line}\n"),
    };
    let mut text: String = text.lines().map(rewrite).collect();
    let (at_s, for_s) = (dice.between(0.0, duration_s / 2.0), dice.between(duration_s / 4.0, duration_s / 2.0));
    text += &format!("\n[[fault]]\nkind = 'slow'\non = 'desks'\nat_s = {at_s}\nfor_s = {for_s}\n");
    text += &format!("msgs_per_s = {}\n", dice.spread(2.0, 200.0));
    if dice.one_in(2) {
        let (at_s, every_s) = (dice.between(at_s, at_s + for_s), dice.spread(0.001, duration_s / 4.0));
        text += &format!("\n[[fault]]\nkind = 'resubscribe'\non = 'desks'\nat_s = {at_s}\nevery_s = {every_s}\n");
        text += &format!("repeat = {}\ntopics = {}\n", dice.whole(2, 6), dice.whole(1, 3));
    }
    text
}
