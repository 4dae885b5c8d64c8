//! Reads keys out of a TOML table so that every complaint can name its key and line.

use std::ops::RangeInclusive;
use std::path::PathBuf;

use toml::Spanned;
use toml::de::{DeTable, DeValue};

/// A bound on every count, so that a slip of the keyboard is an error rather than an exhausted memory.
pub(crate) const MOST: usize = 1_000_000;
/// A payload's stamp has room for times up to 39 hours.
pub(crate) const LONGEST_S: f64 = 86_400.0;

/// Why a workload was refused.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The file could not be read.
    #[error("cannot read {}: {cause}", path.display())]
    Read {
        /// The file.
        path: PathBuf,
        /// What the system said.
        cause: std::io::Error,
    },
    /// The text is not TOML. The message shows the line.
    #[error(transparent)]
    Syntax(#[from] toml::de::Error),
    /// A key is unknown, missing or wrong.
    #[error("line {line}: `{key}` {problem}")]
    Key {
        /// From 1. For a missing key, where its table begins.
        line: usize,
        /// With its table, such as `feed.rate`.
        key: String,
        /// What is wrong, and what would be right.
        problem: String,
    },
}

/// A value's meaning, or what it should have been.
pub(crate) type Reading<T> = Result<T, String>;

pub(crate) struct Table<'a> {
    text: &'a str,
    name: &'static str,
    offset: usize,
    entries: &'a DeTable<'a>,
}

impl<'a> Table<'a> {
    pub(crate) fn root(text: &'a str, entries: &'a DeTable<'a>) -> Self {
        Table { text, name: "", offset: 0, entries }
    }

    /// Refuses any other key. Call it first: a misspelt key is a better complaint than the missing one it causes.
    pub(crate) fn allow(&self, keys: &[&str]) -> Result<(), Error> {
        let unknown = self.entries.keys().filter(|key| !keys.contains(&key.get_ref().as_ref()));
        match unknown.min_by_key(|key| key.span().start) {
            Some(key) => Err(self.error(key.get_ref(), format!("is unknown here; the keys are {}", keys.join(", ")))),
            None => Ok(()),
        }
    }

    pub(crate) fn optional<T>(&self, key: &str, read: impl Fn(&DeValue) -> Reading<T>) -> Result<Option<T>, Error> {
        let value = self.entries.get(key).map(|value| read(value.get_ref()));
        value.transpose().map_err(|wanted| self.error(key, format!("must be {wanted}")))
    }

    pub(crate) fn required<T>(&self, key: &str, read: impl Fn(&DeValue) -> Reading<T>) -> Result<T, Error> {
        self.optional(key, read)?.ok_or_else(|| self.error(key, "is required"))
    }

    pub(crate) fn or<T>(&self, key: &str, default: T, read: impl Fn(&DeValue) -> Reading<T>) -> Result<T, Error> {
        Ok(self.optional(key, read)?.unwrap_or(default))
    }

    pub(crate) fn table(&self, key: &'static str) -> Result<Option<Table<'a>>, Error> {
        self.entries.get(key).map(|value| self.child(key, value)).transpose()
    }

    pub(crate) fn tables(&self, key: &'static str) -> Result<Vec<Table<'a>>, Error> {
        match self.entries.get(key).map(Spanned::get_ref) {
            None => Ok(Vec::new()),
            Some(DeValue::Array(items)) => items.iter().map(|item| self.child(key, item)).collect(),
            Some(_) => Err(self.error(key, format!("must be written [[{key}]]"))),
        }
    }

    pub(crate) fn ensure(&self, holds: bool, key: &str, problem: impl Into<String>) -> Result<(), Error> {
        if holds { Ok(()) } else { Err(self.error(key, problem)) }
    }

    pub(crate) fn error(&self, key: &str, problem: impl Into<String>) -> Error {
        let offset = self.entries.get_key_value(key).map_or(self.offset, |(key, _)| key.span().start);
        Error::Key {
            line: 1 + self.text[..offset].matches('\n').count(),
            key: if self.name.is_empty() { key.to_owned() } else { format!("{}.{key}", self.name) },
            problem: problem.into(),
        }
    }

    fn child(&self, name: &'static str, value: &'a Spanned<DeValue<'a>>) -> Result<Table<'a>, Error> {
        let entries = value.get_ref().as_table().ok_or_else(|| self.error(name, "must be a table"))?;
        Ok(Table { text: self.text, name, offset: value.span().start, entries })
    }
}

pub(crate) fn text(value: &DeValue) -> Reading<String> {
    value.as_str().map(str::to_owned).ok_or_else(|| "text in quotes".to_owned())
}

/// Text that can stand between the dots of a topic name.
pub(crate) fn word(value: &DeValue) -> Reading<String> {
    let fits = |word: &String| !word.is_empty() && !word.contains(|c: char| c.is_whitespace() || "*>".contains(c));
    text(value).ok().filter(fits).ok_or_else(|| "a name in quotes, without spaces, `*` or `>`".to_owned())
}

pub(crate) fn one_of<T: Copy>(choices: &[(&str, T)]) -> impl Fn(&DeValue) -> Reading<T> {
    move |value| {
        let chosen = choices.iter().find(|(name, _)| value.as_str() == Some(name)).map(|&(_, choice)| choice);
        chosen.ok_or_else(|| format!("one of {:?}", choices.iter().map(|(name, _)| name).collect::<Vec<_>>()))
    }
}

pub(crate) fn flag(value: &DeValue) -> Reading<bool> {
    value.as_bool().ok_or_else(|| "true or false".to_owned())
}

pub(crate) fn integer(value: &DeValue) -> Reading<i128> {
    let parsed = value.as_integer().and_then(|digits| i128::from_str_radix(digits.as_str(), digits.radix()).ok());
    parsed.ok_or_else(|| "an integer".to_owned())
}

pub(crate) fn count(range: RangeInclusive<usize>) -> impl Fn(&DeValue) -> Reading<usize> {
    move |value| {
        let count = integer(value).ok().and_then(|count| count.try_into().ok()).filter(|count| range.contains(count));
        count.ok_or_else(|| format!("an integer from {} to {}", range.start(), range.end()))
    }
}

pub(crate) fn real(value: &DeValue) -> Reading<f64> {
    let float = value.as_float().and_then(|digits| digits.as_str().parse::<f64>().ok());
    let number = float.or_else(|| integer(value).ok().map(|integer| integer as f64));
    number.filter(|number| number.is_finite()).ok_or_else(|| "a number".to_owned())
}

pub(crate) fn within(range: RangeInclusive<f64>) -> impl Fn(&DeValue) -> Reading<f64> {
    move |value| {
        let number = real(value).ok().filter(|number| range.contains(number));
        number.ok_or_else(|| format!("a number from {} to {}", range.start(), range.end()))
    }
}

pub(crate) fn not_negative(value: &DeValue) -> Reading<f64> {
    real(value).ok().filter(|&number| number >= 0.0).ok_or_else(|| "a number, 0 or more".to_owned())
}

pub(crate) fn positive(value: &DeValue) -> Reading<f64> {
    real(value).ok().filter(|&number| number > 0.0).ok_or_else(|| "a number above 0".to_owned())
}

pub(crate) fn list<T>(item: impl Fn(&DeValue) -> Reading<T>) -> impl Fn(&DeValue) -> Reading<Vec<T>> {
    move |value| {
        let items = value.as_array().ok_or("a list")?;
        items
            .iter()
            .map(|value| item(value.get_ref()).map_err(|wanted| format!("a list, each item {wanted}")))
            .collect()
    }
}

/// `[first, last]`, both within `range`.
pub(crate) fn ends(range: RangeInclusive<usize>) -> impl Fn(&DeValue) -> Reading<RangeInclusive<usize>> {
    move |value| match list(count(range.clone()))(value).as_deref() {
        Ok(&[first, last]) if first <= last => Ok(first..=last),
        _ => Err(format!("[first, last]: integers in order, from {} to {}", range.start(), range.end())),
    }
}
