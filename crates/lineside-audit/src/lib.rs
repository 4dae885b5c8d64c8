//! An audit of the bus's promises, from outside.
//!
//! It was written from the documents alone, and shares nothing with the protocol or with the lab's checker.
//! [`clients`] use only the public API, and write down every call and event in a [`record`]. The [`stage`] runs them as
//! real processes and makes them fail. The [`judge`] then holds the records against each promise.
//!
//! Other work on the machine must neither fail the audit nor excuse the bus. So each client also records when the
//! kernel kept it waiting for a processor, and limits on time count only what is left.

pub mod clients;
pub mod judge;
pub mod record;
pub mod stage;
