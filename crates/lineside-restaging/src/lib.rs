//! Publishing a recording again, so that desks get the messages, pictures and staleness that the recorder got.
//!
//! | Module | Job | Clock |
//! |---|---|---|
//! | `casting` | Reads the whole recording once, for what only later lines can tell, and makes a `script`. | No |
//! | `director` | Turns each line into the `Step`s of publishers. Each `role` knows what its publisher has by then. | No |
//! | `prompter` | Performs the steps, and waits where desks would otherwise miss something. | The stage's |
//! | `bus` | Is the stage: real publishers. Tests have another, under a fake clock. | Real |
//!
//! This crate serves `lineside replay --onto`. It is no part of the public API.
#![forbid(unsafe_code)]
#![allow(missing_docs)]

mod bus;
mod casting;
mod contests;
mod director;
mod feeds;
mod lifetime;
mod loading;
mod prompter;
mod role;
mod script;
mod step;
mod succession;
#[cfg(test)]
mod tests;
mod unknown;

use std::time::Duration;

use anyhow::Result;
use lineside::Config;
use lineside_recording::recording::{Cue, Recorded, Recording};

pub use self::bus::Bus;
use self::director::Director;
use self::prompter::{Prompter, Stage};

pub struct Restaging<S> {
    director: Director,
    prompter: Prompter<S>,
}

impl<S: Stage> Restaging<S> {
    /// `open` must give the same lines each time.
    pub fn prepare(config: &Config, stage: S, until: Duration, open: impl Fn() -> Result<Recording>) -> Result<Self> {
        let director = Director::new(casting::cast(open, until)?, config.behind_after, stage.own_name());
        Ok(Self { director, prompter: Prompter::new(config, stage) })
    }

    /// Takes note of a line from before the replay begins.
    pub fn skip(&mut self, cue: Cue, recorded: Recorded<'_>) -> Result<()> {
        self.director.direct(cue, recorded)
    }

    /// Brings the bus to where the lines that were skipped left it.
    pub fn begin(&mut self) -> Result<()> {
        self.director.begin();
        self.perform()
    }

    pub fn play(&mut self, cue: Cue, recorded: Recorded<'_>) -> Result<()> {
        self.director.direct(cue, recorded)?;
        self.narrate(cue.at, recorded)
    }

    /// Passes a line on as a message, if it is a notice.
    pub fn narrate(&mut self, at: Duration, recorded: Recorded<'_>) -> Result<()> {
        self.director.narrate(at, recorded)?;
        self.perform()
    }

    /// No more lines will be played, so no step must wait for them.
    pub fn run_out(&mut self) -> Result<()> {
        self.director.run_out();
        self.perform().and_then(|()| self.use_pause(Duration::MAX))
    }

    /// No line will be played for so long.
    pub fn use_pause(&mut self, time: Duration) -> Result<()> {
        Ok(self.prompter.release(time)?)
    }

    /// Ends every publisher.
    pub fn finish(self) -> S {
        self.prompter.finish()
    }

    fn perform(&mut self) -> Result<()> {
        Ok(self.director.take_steps().try_for_each(|(part, step)| self.prompter.perform(part, step))?)
    }
}
