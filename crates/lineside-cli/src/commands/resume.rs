//! `lineside sub --bookmark` and `--since`

use std::fs::File;
use std::io::{self, BufWriter, ErrorKind, Write};
use std::os::fd::AsFd;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, bail};
use lineside::{Config, Deafness, DurableSubscriber, Event, Start};
use lineside_recording::event_output::Format;
use lineside_recording::recording::Recorded;

use crate::interrupt::Interrupt;
use crate::stopping::{Reader, STOPPED_BEHIND, Stopping};
use crate::vigil::{CUT_OFF, Vigil, report_left_out};
use crate::wall_time::When;

/// After a crash, about this much is printed again.
const SAVE_EVERY: Duration = Duration::from_millis(200);
/// With nothing to print, a bookmark still moves on.
const SAVE_IDLE_EVERY: Duration = Duration::from_secs(5);

/// So many events are printed between looks at the clock.
const PART: usize = 256;

#[derive(clap::Args)]
#[group(conflicts_with_all = ["rewind", "max_age"])]
pub struct ResumeOptions {
    /// Go on from where the last run with this file stopped, out of the publishers' histories, and keep the place there
    #[arg(long, value_name = "FILE")]
    bookmark: Option<PathBuf>,
    /// Begin this long ago, or at a time such as 14:02, out of the publishers' histories. With --bookmark, only the first time
    #[arg(long, value_name = "TIME", value_parser = When::parse)]
    since: Option<When>,
}

/// What `sub` prints, and when it stops.
pub struct Printing<'a> {
    pub patterns: &'a [String],
    pub format: Format,
    pub count: Option<u64>,
    pub timeout: Option<Duration>,
}

struct Resuming<'a>(std::cell::RefCell<&'a mut DurableSubscriber>);

impl Reader for Resuming<'_> {
    fn look_again(&mut self) {
        self.0.get_mut().live().look_again();
    }

    fn lag(&self) -> Option<Duration> {
        let mut subscriber = self.0.borrow_mut();
        if subscriber.is_catching_up() { Some(Duration::MAX) } else { subscriber.live().lag() }
    }
}

/// The output must have been flushed. If it is a file it reaches the disk first, so that a loss of power cannot leave the
/// bookmark ahead of it.
fn save(subscriber: &DurableSubscriber) -> Result<()> {
    let out = File::from(io::stdout().as_fd().try_clone_to_owned().context("cannot sync the output")?);
    if out.metadata().is_ok_and(|it| it.is_file()) {
        out.sync_data().context("cannot sync the output")?;
    }
    Ok(subscriber.save()?)
}

impl ResumeOptions {
    pub fn are_given(&self) -> bool {
        self.bookmark.is_some() || self.since.is_some()
    }

    pub fn run(
        &self,
        config: &Config,
        Printing { patterns, format, count, timeout }: Printing<'_>,
    ) -> Result<ExitCode> {
        let (interrupt, patterns) = (Interrupt::watch()?, Vec::from_iter(patterns.iter().map(String::as_str)));
        let start =
            self.since.as_ref().map(|it| it.before(SystemTime::now())).transpose()?.map_or(Start::Now, Start::At);
        let mut subscriber = match &self.bookmark {
            Some(file) => DurableSubscriber::open_with_file(config, &patterns, file, start)?,
            None => DurableSubscriber::open(config, &patterns, start)?,
        };
        let mut out = BufWriter::with_capacity(1 << 16, io::stdout().lock());
        let (mut stopping, mut vigil) = (Stopping::new(interrupt, timeout), Vigil::default());
        let (mut messages, mut saw_loss, mut has_heard, mut deafness) = (0, false, false, Deafness::NoPublisher);
        let (mut saved_at, mut has_news) = (Instant::now(), false);
        let mut print = || -> Result<()> {
            while Some(messages) != count
                && let Some(mut wait) = stopping.next_wait(&mut [&mut Resuming((&mut subscriber).into())])
            {
                for _ in 0..PART {
                    let Some(event) = subscriber.next(std::mem::take(&mut wait))? else { break };
                    messages += u64::from(matches!(event, Event::Message(_)));
                    (saw_loss, has_news) = (saw_loss || Recorded::Event(event).is_loss(), true);
                    if let Event::Deaf(why) = event {
                        deafness = why;
                    }
                    vigil.note(&event);
                    format.write(event, &mut out).context("cannot write the output")?;
                    if Some(messages) == count {
                        break;
                    }
                }
                // The bookmark must never be ahead of the output.
                out.flush().context("cannot write the output")?;
                let is_due = saved_at.elapsed() >= if has_news { SAVE_EVERY } else { SAVE_IDLE_EVERY };
                // The reader of a pipe may be stopping too, and nothing is saved once a write has failed.
                if self.bookmark.is_some() && (is_due || (has_news && stopping.is_interrupted())) {
                    save(&subscriber)?;
                    (saved_at, has_news) = (Instant::now(), false);
                }
                vigil.look(subscriber.live());
                has_heard |= subscriber.live().counters().publishers > 0;
            }
            self.bookmark.iter().try_for_each(|_| save(&subscriber))
        };
        match print() {
            // The reader has had enough, as `head` does.
            Err(error) if error.downcast_ref::<io::Error>().is_some_and(|it| it.kind() == ErrorKind::BrokenPipe) => {}
            outcome => outcome?,
        }
        let (is_complete, was_cut_off) = (Some(messages) == count, vigil.was_cut_off(subscriber.live()));
        has_heard |= messages > 0 || is_complete;
        for (_, why) in
            [(stopping.has_given_up(), STOPPED_BEHIND), (has_heard && was_cut_off, CUT_OFF)].iter().filter(|it| it.0)
        {
            crate::say(format_args!("# {why}"));
            saw_loss = true;
        }
        if saw_loss || (has_heard && !is_complete && report_left_out(subscriber.live())) {
            return Ok(ExitCode::from(super::EXIT_LOSS));
        }
        if let Some(wanted) = count.filter(|_| !is_complete && stopping.has_timed_out()) {
            bail!("only {messages} of {wanted} messages came in time");
        }
        if !has_heard {
            bail!("{deafness}");
        }
        Ok(ExitCode::SUCCESS)
    }
}
