//! Shares a unicast budget that is too small for all, max-min fairly between hosts.
//!
//! Any subscriber can pose as thousands of desks, so serving desks only in the order of their asking would let one host keep
//! all others out. A host alone, such as a NAT, still gets the whole budget.

use std::net::Ipv4Addr;

use rustc_hash::FxHashMap;

/// Says which desks are served. `claims` has each one's host and price, from the longest served to the latest to ask.
///
/// Desks are admitted in the order of what their hosts would then have spent, so the youngest desk of the host that spends most
/// is the first to give way. One that would be served by seniority counts only half of its own price. A place therefore changes
/// hands only for a clear gain in fairness, and not back and forth as prices vary.
pub fn admit(claims: &[(Ipv4Addr, f64)], budget: f64) -> Vec<bool> {
    let by_seniority = fill(claims, 0..claims.len(), budget);
    if !by_seniority.contains(&false) {
        return by_seniority;
    }
    let mut spent = FxHashMap::<Ipv4Addr, f64>::default();
    let ranks = Vec::from_iter(claims.iter().zip(by_seniority).map(|(&(host, price), is_senior)| {
        let spent = spent.entry(host).or_default();
        *spent += price;
        *spent - if is_senior { price / 2.0 } else { 0.0 }
    }));
    let mut order = Vec::from_iter(0..claims.len());
    order.sort_by(|&a, &b| ranks[a].total_cmp(&ranks[b]));
    fill(claims, order.into_iter(), budget)
}

/// Admits each desk in turn, if it still fits.
fn fill(claims: &[(Ipv4Addr, f64)], order: impl Iterator<Item = usize>, mut budget: f64) -> Vec<bool> {
    let mut is_admitted = vec![false; claims.len()];
    for index in order {
        is_admitted[index] = claims[index].1 < budget;
        budget -= if is_admitted[index] { claims[index].1 } else { 0.0 };
    }
    is_admitted
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A `+` for each desk that a budget of 100 serves, and a `-` for each other.
    fn served(claims: &[(u8, f64)]) -> String {
        let claims = Vec::from_iter(claims.iter().map(|&(host, price)| (Ipv4Addr::new(192, 0, 2, host), price)));
        admit(&claims, 100.0).into_iter().map(|it| if it { '+' } else { '-' }).collect()
    }

    #[test]
    fn a_lone_host_gets_the_whole_budget() {
        assert_eq!(served(&[(1, 24.0); 5]), "++++-");
    }

    #[test]
    fn the_youngest_desks_of_the_greediest_host_give_way_until_shares_are_equal() {
        assert_eq!(served(&[[(1, 24.0); 4], [(2, 24.0); 4]].concat()), "++--++--");
        assert_eq!(served(&[(1, 90.0), (2, 15.0)]), "-+");
    }

    #[test]
    fn a_place_does_not_change_hands_for_a_small_gain() {
        assert_eq!(served(&[(1, 45.0), (2, 45.0), (3, 30.0)]), "++-");
        assert_eq!(served(&[(1, 30.0), (1, 30.0), (2, 29.0), (2, 29.0)]), "+++-");
    }

    #[test]
    fn nobody_gives_way_to_a_desk_that_needs_more_than_a_fair_share() {
        assert_eq!(served(&[(1, 30.0), (1, 30.0), (1, 30.0), (2, 80.0)]), "+++-");
    }
}
