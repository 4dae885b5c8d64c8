//! A board of signals' last aspects, on plain topics, that never shows a doubtful one as live.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lineside::{Config, Event, Loss, Subscriber};

struct Aspect {
    publisher: String,
    text: String,
    /// A later one may have been missed. Only a new message ends that.
    is_doubtful: bool,
}

#[derive(Default)]
struct Board {
    aspects: BTreeMap<String, Aspect>,
    behind: BTreeSet<String>,
}

impl Board {
    fn handle(&mut self, event: Event<'_>) {
        match event {
            Event::Message(message) => self.set(message.topic, message.source.publisher, message.payload),
            Event::Loss(loss) => self.doubt(loss.source.publisher, loss.stream),
            Event::NewEpoch(source) | Event::Closed(source) => self.doubt(source.publisher, Loss::UNNAMED),
            Event::Retired(retired) => drop(self.aspects.remove(retired.topic)),
            Event::Behind(behind) => drop(self.behind.insert(behind.topic.to_owned())),
            Event::Current(current) => drop(self.behind.remove(current.topic)),
            notice => eprintln!("{notice:?}"),
        }
    }

    fn set(&mut self, topic: &str, publisher: &str, payload: &[u8]) {
        let text = payload.escape_ascii().to_string();
        self.aspects.insert(topic.to_owned(), Aspect { publisher: publisher.to_owned(), text, is_doubtful: false });
    }

    /// Each topic here is a stream of its own, and so has the stream's name.
    fn doubt(&mut self, publisher: &str, stream: &str) {
        for (topic, aspect) in &mut self.aspects {
            aspect.is_doubtful |= aspect.publisher == publisher && (stream == topic || stream == Loss::UNNAMED);
        }
    }

    fn draw(&self) -> String {
        let line = |(topic, aspect): (&String, &Aspect)| {
            let is_grey = aspect.is_doubtful || self.behind.contains(topic) || self.behind.contains(Loss::UNNAMED);
            format!("{topic}: {}{}\n", aspect.text, if is_grey { " (stale)" } else { "" })
        };
        self.aspects.iter().map(line).collect()
    }
}

fn main() -> lineside::Result<()> {
    let mut subscriber = Subscriber::open(&Config::load()?)?;
    subscriber.subscribe("signal.>")?;
    let (mut board, mut shown) = (Board::default(), String::new());
    loop {
        subscriber.poll(Duration::from_secs(1))?.for_each(|event| board.handle(event));
        let picture = board.draw();
        if picture != shown {
            print!("{picture}");
            shown = picture;
        }
    }
}

#[test]
fn a_retired_signal_leaves_the_board() {
    let (mut board, source) = (Board::default(), lineside::Source { publisher: "box", epoch: lineside::Epoch(1) });
    ["signal.17", "signal.19"].into_iter().for_each(|topic| board.set(topic, "box", b"clear"));
    board.handle(Event::Retired(lineside::Retired::new(source, "signal.17")));
    assert_eq!(board.draw(), "signal.19: clear\n");
}
