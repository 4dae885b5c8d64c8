//! One epoch of one publisher, as a subscriber sees it. `RemoteEpoch` connects the parts that deal with that epoch.

mod admission;
mod catch_up;
mod concern;
mod discovery;
mod dispatch;
mod expiry;
mod introduction;
mod life;
mod lifecycle;
mod live;
mod live_reception;
mod maps;
mod membership;
mod overdue;
mod parts;
mod pulses;
mod reading;
mod receipt;
mod receipt_state;
mod recovery;
mod requests;
mod rest;
mod review;
mod rights;
mod subscriptions;
mod unnamed;
mod vouching;

pub(super) use introduction::Voucher;
pub(super) use parts::RemoteEpoch;
