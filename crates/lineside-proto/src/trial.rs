//! Rival designs and constants, switched by `LINESIDE_TRIAL=name=value,...` while they are being compared.

use std::time::Duration;

pub(crate) fn read(name: &str, default: f64) -> f64 {
    let all = std::env::var("LINESIDE_TRIAL").unwrap_or_default();
    all.split(',').find_map(|pair| pair.strip_prefix(name)?.strip_prefix('=')?.parse().ok()).unwrap_or(default)
}

pub(crate) fn micros(value: f64) -> Duration {
    Duration::from_micros(value as u64)
}

macro_rules! trial {
    ($name:literal, $default:expr) => {{
        static VALUE: std::sync::LazyLock<f64> = std::sync::LazyLock::new(|| $crate::trial::read($name, $default));
        *VALUE
    }};
}
pub(crate) use trial;
