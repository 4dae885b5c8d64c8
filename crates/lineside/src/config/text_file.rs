//! Text files that people edit, read the same whichever editor saved them.

use std::path::Path;

use lineside_seal::is_blank;

/// The text of a TOML file, with the same line numbers.
pub(crate) fn read_toml(path: &Path) -> Result<String, String> {
    clean(&std::fs::read(path).map_err(|error| error.to_string())?)
}

/// Says where in a file a problem lies. The line is not quoted, since the file may be one of secrets, named by mistake.
pub(crate) fn at_line(text: &str, offset: usize, problem: &str) -> String {
    format!("line {}: {problem}", text.bytes().take(offset).filter(|&byte| byte == b'\n').count() + 1)
}

fn clean(bytes: &[u8]) -> Result<String, String> {
    let mut lines = Vec::new();
    for (line, number) in bytes.split(|&byte| byte == b'\n').zip(1..) {
        let (text, invalid) = line.utf8_chunks().next().map_or(("", &[][..]), |it| (it.valid(), it.invalid()));
        // A comment may be in any encoding. If the `#` was in a string, that is now unfinished, and the parser says so.
        if (!invalid.is_empty() && !text.contains('#')) || text.contains('\0') {
            return Err(format!("line {number} is not UTF-8; save the file as UTF-8"));
        }
        // Files that were joined end to end each bring a mark.
        lines.push(if is_blank(line) { "" } else { text.trim_start_matches('\u{feff}').trim_end() });
    }
    Ok(lines.join("\n"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_oddly_saved_file_reads_as_a_clean_one() {
        let odd = b"\xef\xbb\xbfa = 1\r\r\n\xc2\xa0\t\r\n\xef\xbb\xbfb = 2\xc2\xa0\nc = 3 # K\xf6ln\n\x1a";
        assert_eq!(clean(odd).unwrap(), "a = 1\n\nb = 2\nc = 3 # K\n");
    }

    #[test]
    fn a_value_in_another_encoding_is_refused() {
        assert_eq!(clean(b"a = 1\nb = 'K\xf6ln'").unwrap_err(), "line 2 is not UTF-8; save the file as UTF-8");
        assert!(clean(b"b = 'desk #1, K\xf6ln'").unwrap().parse::<toml::Table>().is_err());
    }
}
