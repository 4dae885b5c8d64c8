//! The verdict and the score of a run, as JSON, as text and as a page.

mod chart;
mod comparison;
mod figures;
mod html;
mod isolation;
mod stability;
mod summary;
mod table;

pub use self::comparison::Comparison;
pub use self::figures::{
    FaultReport, HostLoad, Latency, Moment, Narrow, ProcessReport, Rate, Report, Role, StateReport, Verdict,
};
pub use self::isolation::{Disturbance, Isolation};
pub use self::stability::{Instability, Rule, Stability};
