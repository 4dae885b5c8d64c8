//! Turns a world into one whose feeds keep state. Its draws are its own, so the rest of the world stays as it was.

use super::dice::Dice;

/// The seeds from here on have state, in every family. No commit's hash gives one so high.
pub const FIRST_SEED_WITH_STATE: u64 = 1_000_000_000_000_000;

/// Gives the first feed of a workload keys, and most of the others. `most_keys` is for a stream of the feed with an index.
pub(super) fn with_state(text: &str, seed: u64, most_keys: impl Fn(usize) -> usize) -> String {
    if seed < FIRST_SEED_WITH_STATE {
        return text.to_owned();
    }
    let (mut dice, mut feeds) = (Dice::new(seed, "state", 0), 0..);
    let mut add_to = |line: &str| match line {
        "[[feed]]" => {
            let feed = feeds.next().unwrap_or_default();
            let most = if feed > 0 && dice.one_in(4) { 0 } else { most_keys(feed) };
            let keys = if most > 0 { dice.count(1, most) } else { 0 };
            let (deletes, load_s) = (dice.pick(&[0.0, 0.05, 0.5]), dice.sometimes(2, 0.0, 0.01, 1.5));
            format!("keys = {keys}\ndeletes = {deletes}\nload_s = {load_s}\n")
        }
        "[[desks]]" if dice.one_in(4) => "conflate = true\n".to_owned(),
        _ => String::new(),
    };
    text.lines().map(|line| format!("{line}\n{}", add_to(line))).collect()
}

/// A desk that is there from the start needs only empty snapshots. So in most worlds, some of so many desks start late.
pub(super) fn late_start(seed: u64, duration_s: f64, desks: usize) -> String {
    let mut dice = Dice::new(seed, "late start", 0);
    if seed < FIRST_SEED_WITH_STATE || dice.one_in(3) {
        return String::new();
    }
    let (last, for_s) = (dice.whole(0, desks - 1), 1.0 + dice.between(0.0, duration_s));
    format!("\n[[fault]]\nkind = 'crash'\non = 'desks'\npick = [0, {last}]\nfor_s = {for_s}\n")
}
