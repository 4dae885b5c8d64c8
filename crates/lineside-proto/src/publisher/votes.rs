//! Counts what listeners say of their pressure, once by desk and once by host, and takes the lower.
//!
//! The desks of one host share its link and its cores, so their trouble is one trouble, however many they are. If there
//! is no other host, its desks decide.

use std::net::Ipv4Addr;

use rustc_hash::FxHashMap;

use crate::tuning::{CROWDED_OUT_VOTES, QUORUM, QUORUM_ONE_IN};
use crate::wire::{Pressure, Report};

/// A pressure, and whether the voter is crowded out.
type Ballot = (Pressure, bool);

#[derive(Debug, Default)]
pub(super) struct Votes {
    desks: Count,
    /// Each votes as its worst desk.
    hosts: Count,
    by_host: FxHashMap<Ipv4Addr, Count>,
}

impl Votes {
    /// A desk's report takes the place of its last.
    pub fn replace(&mut self, host: Ipv4Addr, old: Option<&Report>, new: Option<&Report>) {
        let [old, new] = [old, new].map(|report| report.map(|it| (it.pressure, it.is_crowded_out)));
        if old != new {
            let of_host = self.by_host.entry(host).or_default();
            let worst = of_host.worst();
            of_host.replace(old, new);
            self.hosts.replace(worst, of_host.worst());
            self.desks.replace(old, new);
            if of_host.worst().is_none() {
                self.by_host.remove(&host);
            }
        }
    }

    pub fn median(&self) -> Pressure {
        self.desks.median().min(self.hosts.median())
    }

    /// That of a quorum, or the median if that is higher.
    pub fn of_quorum(&self) -> Pressure {
        self.desks.of_quorum().min(self.hosts.of_quorum())
    }
}

/// By pressure, and then by whether they are crowded out.
#[derive(Debug, Default)]
struct Count([[usize; 2]; Pressure::ALL.len()]);

impl Count {
    fn replace(&mut self, old: Option<Ballot>, new: Option<Ballot>) {
        old.into_iter().for_each(|(level, is_out)| self.0[level as usize][usize::from(is_out)] -= 1);
        new.into_iter().for_each(|(level, is_out)| self.0[level as usize][usize::from(is_out)] += 1);
    }

    fn worst(&self) -> Option<Ballot> {
        let level = Pressure::ALL.into_iter().rfind(|&level| self.0[level as usize] != [0; 2])?;
        Some((level, self.0[level as usize][1] > 0))
    }

    /// Those at this pressure or more, where one that is crowded out counts so many times.
    fn at_least(&self, level: Pressure, times: usize) -> usize {
        self.0[level as usize..].iter().map(|[others, crowded_out]| others + crowded_out * times).sum()
    }

    fn median(&self) -> Pressure {
        let votes = |level| self.at_least(level, CROWDED_OUT_VOTES);
        Pressure::ALL.into_iter().rfind(|&level| votes(level) * 2 > votes(Pressure::Easy)).unwrap_or_default()
    }

    fn of_quorum(&self) -> Pressure {
        let quorum = QUORUM.max(self.at_least(Pressure::Easy, 1).div_ceil(QUORUM_ONE_IN));
        let of_quorum = Pressure::ALL.into_iter().rfind(|&level| self.at_least(level, 1) >= quorum);
        of_quorum.unwrap_or_default().max(self.median())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each host has so many easy desks, and so many strained.
    fn verdict(hosts: &[(usize, usize)]) -> Pressure {
        let mut votes = Votes::default();
        for (host, &(easy, strained)) in (0..).zip(hosts) {
            for pressure in [vec![Pressure::Easy; easy], vec![Pressure::Strained; strained]].concat() {
                votes.replace(Ipv4Addr::from_bits(host), None, Some(&Report { pressure, ..Report::default() }));
            }
        }
        votes.of_quorum()
    }

    #[test]
    fn a_quorum_takes_two_hosts_unless_there_is_only_one() {
        assert_eq!(verdict(&[(0, 40), (1, 0)]), Pressure::Easy);
        assert_eq!(verdict(&[(3, 1), (3, 1), (4, 0)]), Pressure::Strained);
        assert_eq!(verdict(&[(38, 2)]), Pressure::Strained);
        assert_eq!(verdict(&[(39, 1)]), Pressure::Easy);
    }
}
