//! Cases on Open vSwitch and on PIM routers. Each is a workload, judged by the checker, and a script that breaks the
//! network meanwhile and asks the operator's tools what they see.

mod bench;
mod routed;
mod scene;
mod switched;

pub use self::bench::Bench;

pub type Case = fn(&Bench) -> anyhow::Result<()>;

pub const CASES: &[(&str, Case)] = &[
    ("forgotten", switched::forgotten),
    ("switch-restart", switched::restart),
    ("no-querier", switched::no_querier),
    ("full-table", switched::full_table),
    ("classes", switched::classes),
    ("sparse-together", |bench| routed::forty_publishers(bench, routed::Mode::Sparse, 0.0)),
    ("sparse-staggered", |bench| routed::forty_publishers(bench, routed::Mode::Sparse, 0.5)),
    ("ssm-together", |bench| routed::forty_publishers(bench, routed::Mode::SourceSpecific, 0.0)),
    ("ssm-staggered", |bench| routed::forty_publishers(bench, routed::Mode::SourceSpecific, 0.5)),
    ("tunnel", routed::tunnel),
    ("pim-down", routed::pim_down),
    ("small-ttl", routed::small_ttl),
];
