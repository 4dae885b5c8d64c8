//! One epoch of one publisher, as a subscriber sees it. It only connects the parts that deal with that epoch.

mod catch_up;
mod dispatch;
mod expiry;
mod life;
mod live;
mod maps;
mod parts;
mod pulses;
mod repeats;
mod requests;
mod rest;
mod review;
mod rights;
mod subscriptions;
mod unnamed;

pub(super) use parts::RemoteEpoch;
