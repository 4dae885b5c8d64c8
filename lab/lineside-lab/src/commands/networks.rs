//! `lineside-lab networks`: the bus on other people's switches and routers.

use std::path::PathBuf;
use std::process::ExitCode;

use crate::networks::{Bench, CASES};

#[derive(clap::Args)]
pub struct Arguments {
    /// Run only the cases whose names begin with one of these
    cases: Vec<String>,
    /// Where `make test-networks` has put Open vSwitch and the routers' image
    #[arg(long, value_name = "DIRECTORY")]
    equipment: PathBuf,
    /// Ask only that each recovery happens, however long it takes, as suits a busy machine
    #[arg(long)]
    untimed: bool,
}

pub fn main(Arguments { cases, equipment, untimed }: Arguments) -> anyhow::Result<ExitCode> {
    lineside_testnet::become_root_in_user_namespace()?;
    let is_chosen = |name: &str| cases.is_empty() || cases.iter().any(|chosen| name.starts_with(chosen));
    let (mut passed, mut failed) = (0, 0);
    for (name, case) in CASES.iter().filter(|(name, _)| is_chosen(name)) {
        println!("{name}");
        let bench = Bench::new(equipment.clone(), !untimed);
        if let Err(error) = case(&bench) {
            bench.expect(false, format!("{error:#}"));
        }
        *(if bench.has_failed() { &mut failed } else { &mut passed }) += 1;
    }
    let names = Vec::from_iter(CASES.iter().map(|case| case.0));
    anyhow::ensure!(passed + failed > 0, "the cases are {}", names.join(", "));
    println!("{passed} passed, {failed} failed");
    Ok(if failed == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
