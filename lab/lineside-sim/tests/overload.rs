//! Recovery must not feed overload, and must not take from live data the thread or the link that it needs.

mod rules;

use std::sync::Arc;

use lineside_check::Report;
use lineside_sim::{Charges, Options, simulate};
use lineside_workload::{Plan, Scale, Workload};

fn judged(text: &str, charges: Charges) -> Report {
    let plan = Arc::new(Plan::new(&Workload::parse(text).unwrap(), Scale::default()));
    let text = std::env::var("TEXT").map_or(text.to_owned(), |it| std::fs::read_to_string(it).unwrap());
    let plan = if text.is_empty() { plan } else { Arc::new(Plan::new(&Workload::parse(&text).unwrap(), Scale::default())) };
    let report = simulate(&plan, &Options { charges, ..Options::default() }, |_| {}).unwrap().report(&plan);
    eprintln!("{report}\n{:?}", report.publishers.counters);
    report
}

#[test]
fn any() {
    let get = |name, default: f64| std::env::var(name).map_or(default, |it| it.parse::<f64>().unwrap() * 1e3);
    let charges = Charges { nak_ns: get("NAK", 4e3), send_ns: get("SEND", 3e3), receive_ns: get("RECV", 2e3), ..Charges::default() };
    judged(&std::fs::read_to_string(std::env::var("TEXT").unwrap()).unwrap(), charges);
}
