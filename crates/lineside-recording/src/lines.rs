//! Lines of a user's text, read the same whichever system saved it.

use std::io::{BufRead, BufReader, Read};

use anyhow::{Result, ensure};

const MARK: &[u8] = "\u{feff}".as_bytes();

/// The byte-order marks of UTF-16 and UTF-32. The fourth begins as the first does.
const WIDE_MARKS: [&[u8]; 3] = [b"\xff\xfe", b"\xfe\xff", b"\0\0\xfe\xff"];

pub struct Lines<R> {
    input: R,
    most_bytes: usize,
    line: Vec<u8>,
    number: u64,
}

pub struct Line<'a> {
    /// Without its ending, or a byte-order mark. It need not be UTF-8.
    pub bytes: &'a [u8],
    pub number: u64,
    /// Only the last may lack one, and may then have been cut short.
    pub has_newline: bool,
}

impl<R> Lines<BufReader<R>> {
    /// Whether it has taken more from its input than it has given.
    pub fn has_read_ahead(&self) -> bool {
        !self.input.buffer().is_empty()
    }
}

impl<R: BufRead> Lines<R> {
    /// A line of over `most_bytes` is given cut short, but still too long, for the caller to refuse.
    pub fn new(input: R, most_bytes: usize) -> Self {
        Self { input, most_bytes, line: Vec::new(), number: 0 }
    }

    /// Passes over the rest of a line that was given cut short, so that a later reader does not take that for a line.
    pub fn skip_rest(&mut self, most_bytes: u64) -> Result<()> {
        if !self.line.ends_with(b"\n") && self.line.len() > self.most_bytes {
            self.input.by_ref().take(most_bytes).skip_until(b'\n')?;
        }
        Ok(())
    }

    #[allow(clippy::should_implement_trait, reason = "a line borrows from the reader")]
    pub fn next(&mut self) -> Result<Option<Line<'_>>> {
        self.line.clear();
        let limit = self.most_bytes.saturating_add(MARK.len() + "\r\r\n".len() + 1);
        self.input.by_ref().take(limit as u64).read_until(b'\n', &mut self.line)?;
        self.number += 1;
        // Files that were joined end to end each bring a mark.
        let whole = self.line.strip_prefix(MARK).unwrap_or(&self.line);
        let mut bytes = whole.strip_suffix(b"\n").unwrap_or(whole);
        let has_newline = bytes.len() < whole.len();
        // CRLF that is written through a text stream on Windows gains a second CR.
        while let [rest @ .., b'\r'] = bytes {
            bytes = rest;
        }
        if self.number == 1 {
            ensure!(!WIDE_MARKS.iter().any(|mark| bytes.starts_with(mark)), "it is UTF-16 or UTF-32; save it as UTF-8");
            ensure!(has_newline || !bytes.contains(&b'\r'), "its lines end in CR alone; save it with LF or CRLF");
        }
        Ok((!whole.is_empty()).then_some(Line { bytes, number: self.number, has_newline }))
    }
}
