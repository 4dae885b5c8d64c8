//! A feed with a topic for each train, in named stories and in random `worlds`.
//!
//! Every desk is held throughout to the rules of `lineside-oracle`, with no allowances: a `reader` for messages, and a
//! `viewer` for state. `spoilt` shows that they catch a wrong answer. At the end of each story and world the faults are
//! over, and every desk must have been told of everything, and have the source's state, live.

mod absentees;
mod backlogs;
mod cases;
mod heirs;
mod leftovers;
mod new_topics;
mod railway;
mod reader;
mod restarts;
mod source;
mod spoilt;
mod viewer;
mod worlds;
