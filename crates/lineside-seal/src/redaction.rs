//! Keeping a key out of messages, when it was given where a path, a setting or another file belongs.

/// A key is written as so many hexadecimal digits.
const KEY_DIGITS: usize = 64;

/// Whether some word of `text` has the form of a key.
pub fn holds_a_key(text: &str) -> bool {
    text.split_whitespace().any(|word| word.len() == KEY_DIGITS && word.bytes().all(|it| it.is_ascii_hexdigit()))
}

/// `text`, with each run of digits that could be half a key or more left out.
pub fn without_keys(text: &str) -> String {
    let is_no_digit = |it: char| !it.is_ascii_hexdigit();
    let pieces = text.split_inclusive(is_no_digit).flat_map(|piece| {
        let (digits, rest) = piece.split_at(piece.find(is_no_digit).unwrap_or(piece.len()));
        [if digits.len() >= KEY_DIGITS / 2 { "<hidden, as it may be a key>" } else { digits }, rest]
    });
    pieces.collect()
}
