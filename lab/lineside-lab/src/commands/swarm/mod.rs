//! `lineside-lab swarm`: many random simulations, small or large.

mod large;
mod small;
mod table;

use std::num::NonZero;
use std::ops::Range;
use std::path::PathBuf;
use std::process::ExitCode;

use lineside_sim::swarm::{FIRST_SEED_WITH_RETIREMENTS, FIRST_SEED_WITH_STATE};

#[derive(clap::Args)]
pub struct Arguments {
    /// How many seeds to try [default: 10,000, or 10 large ones]
    #[arg(long, value_name = "N")]
    seeds: Option<u64>,
    /// The first of them
    #[arg(long, default_value_t = 0, value_name = "SEED")]
    from: u64,
    /// Take the first seed from a commit's hash, so that nobody chooses it
    #[arg(long, value_name = "HASH", conflicts_with = "from", value_parser = first_seed)]
    commit: Option<u64>,
    /// Draw worlds whose feeds keep state, by adding 10^15 to the seeds
    #[arg(long, conflicts_with = "replay")]
    state: bool,
    /// Draw tiny worlds with retired topics, slow desks, `max_age` and renewed subscriptions, by adding 4 x 10^15 to the seeds
    #[arg(long, conflicts_with_all = ["replay", "state", "narrow", "large"])]
    retiring: bool,
    /// Run only this part of the seeds, counted from 0, so that several machines share them
    #[arg(long, default_value = "0/1", value_name = "INDEX/COUNT", value_parser = shard)]
    shard: (u64, u64),
    /// How many threads to use [default: the number of cores]
    #[arg(long, value_name = "N")]
    threads: Option<NonZero<usize>>,
    /// Run one seed. Its workload goes to standard output, if it is small without the faults that a failure does not need
    #[arg(long, value_name = "SEED", conflicts_with_all = ["seeds", "from", "commit"])]
    replay: Option<u64>,
    /// Print one table of the large worlds whose results are in or under these folders
    #[arg(long, value_name = "FOLDER", num_args = 1.., exclusive = true)]
    merge: Vec<PathBuf>,
    #[command(flatten, next_help_heading = "Small worlds")]
    small: small::Flags,
    #[command(flatten, next_help_heading = "Large worlds")]
    large: large::Flags,
}

pub fn main(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let Arguments { small, large, shard, .. } = &arguments;
    let threads = arguments.threads.map_or_else(super::sim::cores, NonZero::get);
    let from = arguments.commit.unwrap_or(arguments.from);
    let from = from.saturating_add(if arguments.state { FIRST_SEED_WITH_STATE } else { 0 });
    let from = from.saturating_add(if arguments.retiring { FIRST_SEED_WITH_RETIREMENTS } else { 0 });
    let batch = from..from.saturating_add(arguments.seeds.unwrap_or(if large.large { 10 } else { 10_000 }));
    let passed = match arguments.replay {
        _ if !arguments.merge.is_empty() => table::merge(&arguments.merge)?,
        Some(seed) if large.large => large.replay(seed, threads)?,
        None if large.large => large.search(&batch, part(&batch, *shard), threads)?,
        Some(seed) => small.replay(seed),
        None => small.search(part(&batch, *shard), threads)?,
    };
    Ok(if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// Neighbouring seeds go together, since they differ most in what they cost.
fn part(batch: &Range<u64>, (index, count): (u64, u64)) -> Range<u64> {
    let edge = |index: u64| (u128::from(batch.end - batch.start) * u128::from(index) / u128::from(count)) as u64;
    batch.start + edge(index)..batch.start + edge(index + 1)
}

/// The first seven digits, which git always prints, and room for a million seeds that no other commit has.
fn first_seed(hash: &str) -> Result<u64, &'static str> {
    let digits = hash.get(..7).filter(|_| hash.chars().all(|digit| digit.is_ascii_hexdigit()));
    let number = digits.and_then(|digits| u64::from_str_radix(digits, 16).ok());
    number.map(|number| number * 1_000_000).ok_or("expected seven or more hexadecimal digits")
}

fn shard(text: &str) -> Result<(u64, u64), &'static str> {
    let parts = text.split_once('/').and_then(|(index, count)| Some((index.parse().ok()?, count.parse().ok()?)));
    parts.filter(|(index, count)| index < count).ok_or("expected something from 0/8 to 7/8")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shards_share_out_every_seed_once() {
        for count in [1, 3, 10, 14] {
            let seeds: Vec<u64> = (0..count).flat_map(|index| part(&(7..17), (index, count))).collect();
            assert_eq!(seeds, Vec::from_iter(7..17));
        }
    }

    #[test]
    fn a_hash_gives_the_same_seeds_short_or_long() {
        assert_eq!(first_seed("00000ff"), Ok(255_000_000));
        assert_eq!(first_seed("00000ff3e0a9"), Ok(255_000_000));
        assert!(first_seed("main").is_err() && first_seed("round-1x").is_err());
    }
}
