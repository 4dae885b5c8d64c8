//! The file's `[require]` table: what a run must achieve beyond the promises.

use crate::table::{self, Error, Table, positive};

/// Bounds on figures of the report. A run that misses one fails.
#[derive(Clone, Copy, Debug, Default)]
#[expect(missing_docs, reason = "the format documents each key")]
pub struct Requirements {
    pub isolation: bool,
    pub worst_p999_ms: Option<f64>,
    pub start_freeze_ms: Option<f64>,
    pub later_freeze_ms: Option<f64>,
    pub narrow_freeze_ms: Option<f64>,
}

impl Requirements {
    pub(crate) fn read(table: &Table) -> Result<Requirements, Error> {
        table.allow(&["isolation", "worst_p999_ms", "start_freeze_ms", "later_freeze_ms", "narrow_freeze_ms"])?;
        Ok(Requirements {
            isolation: table.or("isolation", false, table::flag)?,
            worst_p999_ms: table.optional("worst_p999_ms", positive)?,
            start_freeze_ms: table.optional("start_freeze_ms", positive)?,
            later_freeze_ms: table.optional("later_freeze_ms", positive)?,
            narrow_freeze_ms: table.optional("narrow_freeze_ms", positive)?,
        })
    }
}
