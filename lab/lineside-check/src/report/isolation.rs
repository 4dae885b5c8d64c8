//! The verdict on whether healthy desks noticed the others' trouble.

use std::fmt;

use serde::{Deserialize, Serialize};

/// How healthy desks did while others failed and caught up. `docs/lab.md` has the rule.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Isolation {
    /// Those that share no full link with anybody who failed. Each is held to its usual p99.9.
    pub desks_apart: usize,
    /// Those that do share one, and are held to 250 ms.
    pub desks_sharing: usize,
    /// Those that share none, but are held only to 250 ms, because the run gives nothing to compare them with.
    pub desks_with_no_usual: usize,
    /// Those of any kind that were over their bound.
    pub desks_over: usize,
    /// The one that came nearest to its bound, or went furthest over.
    pub worst: Option<Disturbance>,
}

/// One healthy desk, during the others' trouble or after it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Disturbance {
    /// Its name.
    pub name: String,
    /// None if it is infinite.
    pub p999_ms: Option<f64>,
    /// Its p99.9 before any trouble, if it is held to that.
    pub usual_ms: Option<f64>,
    /// Its bound.
    pub allowed_ms: f64,
}

impl Isolation {
    /// Whether every desk was within its bound.
    pub fn is_kept(&self) -> bool {
        self.desks_over == 0
    }

    pub(super) fn lines(&self) -> [String; 2] {
        let Self { desks_apart, desks_sharing, desks_with_no_usual, .. } = self;
        let held = format!(
            "{desks_apart} desks were held to their usual p99.9; {desks_sharing} that share a full link, and \
             {desks_with_no_usual} with no usual one, to 250 ms"
        );
        [self.to_string(), held]
    }
}

impl Disturbance {
    pub(crate) fn share_of_allowed(&self) -> f64 {
        self.p999_ms.unwrap_or(f64::INFINITY) / self.allowed_ms
    }
}

impl fmt::Display for Isolation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.desks_over {
            0 => f.write_str("kept")?,
            over => write!(f, "broken at {over} desks")?,
        }
        let Some(Disturbance { name, p999_ms, usual_ms, allowed_ms }) = &self.worst else { return Ok(()) };
        let found = p999_ms.map_or("an infinite p99.9".to_owned(), |ms| format!("a p99.9 of {ms:.3} ms"));
        write!(f, "; {name} had {found}, and was allowed {allowed_ms:.3} ms")?;
        usual_ms.map_or(Ok(()), |usual_ms| write!(f, " (usually {usual_ms:.3})"))
    }
}
