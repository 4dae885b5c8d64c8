//! Narrow worlds in which some of the site's desks are away for too long to be sure of catching up.
//!
//! They may lose messages. What these worlds ask is that nobody else does.

use super::narrow::narrow;
use super::world::World;

/// The network of [`narrow`]'s seed, where some desks are cut off or paused for 0.3 to 1.1 windows.
pub fn harsh(seed: u64) -> World {
    let (world, mut dice) = (narrow(seed), fastrand::Rng::with_seed(seed));
    let (window_s, site) = (value(&world, "window_s"), value(&world, "count") as usize);
    let for_s = (window_s * (0.3 + 0.8 * dice.f64()) * 100.0).round() / 100.0;
    let last = dice.usize(0..site - 1);
    let kind = if dice.u8(0..4) == 0 { "kind = 'pause'" } else { "kind = 'link'\nloss = 1\ndir = 'both'" };
    let (calm, _) = world.text.rsplit_once("\n[[fault]]").expect("a narrow world ends with its fault");
    let mut text: String =
        calm.lines().filter(|line| !line.starts_with("profile")).flat_map(|line| [line, "\n"]).collect();
    text += &format!("\n[[fault]]\n{kind}\non = 'site'\npick = [0, {last}]\nat_s = 4\nfor_s = {for_s}\n");
    World { text, ..world }.lasting((6.0 + for_s + 1.5 * window_s).round())
}

/// The same, where a desk can hold little more than a second of the feed, as at full size.
pub fn held(seed: u64) -> World {
    let mut world = harsh(seed);
    world.conditions.held_kib = Some((value(&world, "rate") * 0.3) as usize);
    world
}

/// The same as [`harsh`], but only the site's own uplink is narrow.
pub fn site(seed: u64) -> World {
    let world = harsh(seed);
    let (host_gbit, uplink_gbit) = (value(&world, "host_gbit"), value(&world, "uplink_gbit"));
    let (gbit, kib) = (host_gbit + uplink_gbit, value(&world, "buffer_kib") * if host_gbit > 0.0 { 1.0 } else { 4.0 });
    let (head, rest) = world.text.split_once("[network]").expect("it has a network");
    let rest = &rest[rest.find("[[desks]]").expect("and desks")..];
    let (rest, fault) = rest.rsplit_once("[[fault]]").expect("and a fault");
    let link = format!("kind = 'link'\non = 'racks'\npick = [1, 1]\ndir = 'both'\ngbit = {gbit}\nbuffer_kib = {kib}");
    World { text: format!("{head}{rest}[[fault]]\n{link}\n\n[[fault]]{fault}"), ..world }
}

/// That of the first line with this key, or 0.
fn value(world: &World, key: &str) -> f64 {
    let text = world.text.lines().find_map(|line| line.strip_prefix(key)?.strip_prefix(" = "));
    text.and_then(|text| text.parse().ok()).unwrap_or(0.0)
}
