//! The file that says who may publish what: its format, and following it as it changes.

use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use ipnet::Ipv4Net;
use lineside_proto::{Grant, Instant, Rights, Subscriber};
use serde::Deserialize;
use toml::Spanned;

use crate::link::TEND_INTERVAL;
use crate::rereader::Rereader;
use crate::{Error, Result, log};

/// The file hangs if no reading of it has ended in so many seconds. A pause of the process counts as one.
const SLOW_AFTER_TENDS: u32 = 5;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct List {
    rules: Spanned<Vec<Spanned<Rule>>>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Rule {
    pattern: String,
    names: Option<Vec<String>>,
    addresses: Option<Vec<String>>,
}

/// The last good list, and whether that is what the file now holds.
#[derive(Clone)]
struct Reading {
    rights: Arc<Rights>,
    is_bad: bool,
}

/// Keeps one subscriber's list equal to the file's, and logs its offenders.
pub(crate) struct PublishersFile {
    path: PathBuf,
    reader: Rereader<Reading>,
    in_force: Arc<Rights>,
    tended_at: Instant,
    tends_since_reading: u32,
    offenders_logged: u64,
}

impl PublishersFile {
    /// A file that cannot be used is an error, so that no mishap starts a desk without its list.
    pub(crate) fn open(now: Instant, given: &Path, protocol: &mut Subscriber) -> Result<Self> {
        let bad = |problem: String| Error::bad_setting("publishers_file", given.display(), problem);
        // The program may change its directory.
        let path = std::path::absolute(given).map_err(|error| bad(error.to_string()))?;
        let mut text = read(&path);
        let in_force = Arc::new(text.clone().and_then(|text| parse(&text)).map_err(bad)?);
        protocol.set_rights(now, Arc::clone(&in_force));
        let (file, mut reading) = (path.clone(), Reading { rights: Arc::clone(&in_force), is_bad: false });
        let reader = Rereader::start("lineside-list", move || {
            let before = std::mem::replace(&mut text, read(&file));
            if text != before {
                reading.update(&file, text.clone().and_then(|text| parse(&text)));
            }
            reading.clone()
        })?;
        Ok(Self { path, reader, in_force, tended_at: now, tends_since_reading: 0, offenders_logged: 0 })
    }

    pub(crate) fn follow(&mut self, now: Instant, protocol: &mut Subscriber) {
        if let Some(Reading { rights, is_bad }) = self.reader.take() {
            self.tends_since_reading = 0;
            protocol.note_bad_rights(is_bad);
            if !Arc::ptr_eq(&rights, &self.in_force) {
                protocol.set_rights(now, Arc::clone(&rights));
                self.in_force = rights;
            }
        }
        self.report_a_hang(now, protocol);
        let logged = std::mem::replace(&mut self.offenders_logged, protocol.counters().offenders);
        if logged < self.offenders_logged {
            for it in protocol.offences_after(logged) {
                let (name, host, topic, path) = (it.source.publisher, it.host, it.topic, self.path.display());
                log::warn(format!("`{name}` at {host} is refused: {path} does not let it publish {topic}"));
            }
        }
    }

    fn report_a_hang(&mut self, now: Instant, protocol: &mut Subscriber) {
        if now - self.tended_at >= TEND_INTERVAL {
            (self.tended_at, self.tends_since_reading) = (now, self.tends_since_reading + 1);
            if self.tends_since_reading == SLOW_AFTER_TENDS {
                protocol.note_bad_rights(true);
                log::warn(format!("{} is slow to read; keeping the list in use", self.path.display()));
            }
        }
    }
}

impl Reading {
    fn update(&mut self, file: &Path, outcome: Result<Rights, String>) {
        self.is_bad = outcome.is_err();
        match outcome {
            Ok(rights) => {
                self.rights = Arc::new(rights);
                log::info(format!("{} has changed, and is in force", file.display()));
            }
            Err(problem) => log::warn(format!("{}: {problem}; keeping the list in use", file.display())),
        }
    }
}

fn read(path: &Path) -> Result<String, String> {
    // A pipe would never end, or have nothing the second time.
    if !path.metadata().map_err(|error| error.to_string())?.is_file() {
        return Err("it is not a regular file".to_owned());
    }
    std::fs::read_to_string(path).map_err(|error| error.to_string())
}

fn parse(text: &str) -> Result<Rights, String> {
    let at = |offset: usize, problem: &str| {
        format!("line {}: {problem}", text.bytes().take(offset).filter(|&byte| byte == b'\n').count() + 1)
    };
    let List { rules } = toml::from_str(text).map_err(|it| at(it.span().map_or(0, |span| span.start), it.message()))?;
    // Only a closing bracket shows that the file is whole.
    if text[rules.span()].starts_with("[[") {
        let problem =
            "write one list, `rules = [{ ... }, { ... }]`: half a file of [[rules]] would pass for a whole one";
        return Err(at(rules.span().start, problem));
    }
    let mut rights = Rights::default();
    for rule in rules.into_inner() {
        let (start, Rule { pattern, names, addresses }) = (rule.span().start, rule.into_inner());
        let addresses = addresses.map(|all| all.iter().map(|it| network(it)).collect()).transpose();
        let grant = Grant { names, addresses: addresses.map_err(|problem: String| at(start, &problem))? };
        rights.add(&pattern, grant).map_err(|error| at(start, &error.to_string()))?;
    }
    Ok(rights)
}

fn network(text: &str) -> Result<Ipv4Net, String> {
    let net = text.parse().or_else(|_| text.parse::<Ipv4Addr>().map(Ipv4Net::from));
    net.map_err(|_| format!("`{text}` is neither an IPv4 address nor a network such as 10.1.0.0/24"))
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOST: Ipv4Addr = Ipv4Addr::new(10, 1, 0, 1);
    const LIST: &str = r#"# Zürich
rules = [
  { pattern = "signal.>", names = ["box"], addresses = ["10.1.0.1", "10.2.0.0/24"] },
  { pattern = "chat.*" },
  { pattern = ">", names = [] },
]"#;

    #[test]
    fn a_file_reads_the_same_with_crlf_and_a_byte_order_mark() {
        for text in [LIST.to_owned(), format!("\u{feff}{}\r\n", LIST.replace('\n', "\r\n"))] {
            let rights = parse(&text).unwrap();
            assert!(rights.permit("box", HOST, "signal.a") && rights.permit("box", [10, 2, 0, 9].into(), "signal.a"));
            assert!(
                !rights.permit("box", [10, 1, 0, 2].into(), "signal.a") && !rights.permit("desk", HOST, "signal.a")
            );
            assert!(rights.permit("desk", HOST, "chat.a") && !rights.permit("box", HOST, "other"));
        }
    }

    #[test]
    fn no_beginning_of_a_file_passes_for_a_list() {
        for (end, _) in LIST.char_indices() {
            assert!(parse(&LIST[..end]).is_err(), "{:?}", &LIST[..end]);
        }
        for start in ["", "\u{feff}", "\n  "] {
            let problem = parse(&format!("{start}[[ rules ]]\npattern = 'a'\n")).unwrap_err();
            assert!(problem.contains("write one list"), "{problem}");
        }
    }

    #[test]
    fn a_mistake_is_named_with_its_line() {
        for (rule, problem) in [
            ("pattern = 'a', name = ['x']", "unknown field `name`"),
            ("names = ['x']", "missing field `pattern`"),
            ("pattern = 'a', names = 'x'", "expected a sequence"),
            ("pattern = 'a.>.b'", "`>` must come last"),
            ("pattern = 'a', names = ['*']", "names have no wildcards"),
            ("pattern = 'a', addresses = ['box.example']", "neither an IPv4 address"),
        ] {
            let said = parse(&format!("rules = [\n{{ pattern = 'b' }},\n{{ {rule} }},\n]")).unwrap_err();
            assert!(said.starts_with("line 3: ") && said.contains(problem), "{said}");
        }
    }
}
