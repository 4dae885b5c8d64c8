//! The file that says who may publish what: its format, and following it as it changes.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use lineside_proto::{Grant, Instant, Rights, Subscriber};
use lineside_seal::without_keys;
use serde::Deserialize;
use toml::Spanned;

use crate::addresses::network;
use crate::config::text_file::{at_line, read_toml};
use crate::link::TEND_INTERVAL;
use crate::rereader::Rereader;
use crate::{Error, Result, log};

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

/// The file's text and the list that it holds, or what is wrong with it.
type Reading = Result<(String, Arc<Rights>), String>;

/// Follows the file as it changes, and logs what is wrong with it.
pub(crate) struct ListFile {
    path: PathBuf,
    reader: Rereader<Reading>,
    text_in_force: String,
    /// What was last said to be wrong with the file, unless it has been read since.
    problem: Option<String>,
    tended_at: Instant,
}

impl ListFile {
    /// A file that cannot be used is an error, so that no mishap starts a desk without its list.
    pub(crate) fn open(now: Instant, given: &Path) -> Result<(Self, Arc<Rights>)> {
        let bad = |problem: String| Error::bad_setting("publishers_file", given.display(), problem);
        // The program may change its directory.
        let path = std::path::absolute(given).map_err(|error| bad(error.to_string()))?;
        let (text_in_force, rights) = read(&path).map_err(bad)?;
        let file = path.clone();
        let reader = Rereader::start("lineside-list", move || read(&file))?;
        Ok((Self { path, reader, text_in_force, problem: None, tended_at: now }, rights))
    }

    /// The new list, if the file has changed.
    pub(crate) fn follow(&mut self, now: Instant) -> Option<Arc<Rights>> {
        let news = match self.reader.take() {
            Some(Ok((text, rights))) => self.adopt(text).then_some(rights),
            Some(Err(problem)) => {
                self.report(problem);
                None
            }
            None => None,
        };
        if now - self.tended_at >= TEND_INTERVAL {
            self.tended_at = now;
            if self.reader.tend() {
                self.report("it is slow to read".to_owned());
            }
        }
        news
    }

    /// Says whether the text has changed.
    fn adopt(&mut self, text: String) -> bool {
        let has_changed = text != self.text_in_force;
        if self.problem.take().is_some() || has_changed {
            log::info(format!("{} has changed, and is in force", self.path.display()));
        }
        self.text_in_force = text;
        has_changed
    }

    fn report(&mut self, problem: String) {
        if self.problem.as_ref() != Some(&problem) {
            log::warn(format!("{}: {problem}; keeping the list in use", self.path.display()));
            self.problem = Some(problem);
        }
    }
}

/// Keeps one subscriber's list equal to the file's, and logs its offenders.
pub(crate) struct PublishersFile {
    file: ListFile,
    offenders_logged: u64,
}

impl PublishersFile {
    pub(crate) fn open(now: Instant, given: &Path, protocol: &mut Subscriber) -> Result<Self> {
        let (file, rights) = ListFile::open(now, given)?;
        protocol.set_rights(now, rights);
        Ok(Self { file, offenders_logged: 0 })
    }

    pub(crate) fn follow(&mut self, now: Instant, protocol: &mut Subscriber) {
        if let Some(rights) = self.file.follow(now) {
            protocol.set_rights(now, rights);
        }
        protocol.note_bad_rights(self.file.problem.is_some());
        let logged = std::mem::replace(&mut self.offenders_logged, protocol.counters().offenders);
        if logged < self.offenders_logged {
            for it in protocol.offences_after(logged) {
                let (name, host, topic, path) = (it.source.publisher, it.host, it.topic, self.file.path.display());
                log::warn(format!("`{name}` at {host} is refused: {path} does not let it publish {topic}"));
            }
        }
    }
}

fn read(path: &Path) -> Reading {
    // A pipe would never end, or have nothing the second time.
    if !path.metadata().map_err(|error| error.to_string())?.is_file() {
        return Err("it is not a regular file".to_owned());
    }
    let text = read_toml(path)?;
    let rights = parse(&text).map_err(|problem| without_keys(&problem))?;
    Ok((text, Arc::new(rights)))
}

fn parse(text: &str) -> Result<Rights, String> {
    let at = |offset: usize, problem: &str| at_line(text, offset, problem);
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

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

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
