//! Cases on Open vSwitch and on PIM routers. Each is a workload, judged by the checker, and a script that breaks the
//! network meanwhile and asks the operator's tools what they see.

mod bench;
mod routed;
mod scene;
mod switched;

pub use self::bench::Bench;
use self::routed::{BUSY, LIGHT, Mode, USUAL};

pub type Case = fn(&Bench) -> anyhow::Result<()>;

pub const CASES: &[(&str, Case)] = &[
    ("forgotten", switched::forgotten),
    ("switch-restart", switched::restart),
    ("no-querier", switched::no_querier),
    ("full-table", switched::full_table),
    ("classes", switched::classes),
    ("sparse-together", |bench| routed::forty_publishers(bench, Mode::Sparse, 0.0, USUAL)),
    ("sparse-staggered", |bench| routed::forty_publishers(bench, Mode::Sparse, 0.5, USUAL)),
    ("sparse-beside", |bench| routed::forty_publishers(bench, Mode::SparseBeside, 0.0, USUAL)),
    ("light-beside", |bench| routed::forty_publishers(bench, Mode::SparseBeside, 0.0, LIGHT)),
    ("sparse-busy", |bench| routed::forty_publishers(bench, Mode::Sparse, 0.0, BUSY)),
    ("ssm-together", |bench| routed::forty_publishers(bench, Mode::SourceSpecific, 0.0, USUAL)),
    ("ssm-staggered", |bench| routed::forty_publishers(bench, Mode::SourceSpecific, 0.5, USUAL)),
    ("tunnel", routed::tunnel),
    ("pim-down", routed::pim_down),
    ("small-ttl", routed::small_ttl),
];
