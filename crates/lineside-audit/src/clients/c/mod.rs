//! Clients that know the bus only by its C functions.

pub(super) mod desk;
pub(super) mod feed;
mod handles;
