//! A message as JSON, several times as quickly as through serde. The bytes are the same as [`Json`](crate::event_output::Json)'s.

use std::io::{self, Write};
use std::sync::LazyLock;
use std::time::Duration;

use base64::Engine;
#[cfg(any(target_arch = "x86_64", target_arch = "aarch64"))]
use base64::engine::{Simd, general_purpose::PAD};
use lineside_proto::Message;

#[cfg(any(target_arch = "x86_64", target_arch = "aarch64"))]
static BASE64: LazyLock<Simd> = LazyLock::new(|| Simd::standard(PAD));
#[cfg(not(any(target_arch = "x86_64", target_arch = "aarch64")))]
static BASE64: LazyLock<base64::engine::GeneralPurpose> = LazyLock::new(|| base64::prelude::BASE64_STANDARD);

/// Writes one object. A recording's has `at_us` first.
pub fn write(out: &mut impl Write, at_us: Option<u64>, message: &Message<'_>) -> io::Result<()> {
    match at_us {
        Some(at_us) => write_number(out, br#"{"at_us":"#, at_us).and_then(|()| out.write_all(b","))?,
        None => out.write_all(b"{")?,
    }
    write_text(out, br#""event":"message","publisher":""#, message.source.publisher)?;
    let digit = |place: usize| b"0123456789abcdef"[(message.source.epoch.0 >> (60 - 4 * place)) as usize & 15];
    out.write_all(br#"","epoch":""#)?;
    out.write_all(&std::array::from_fn::<_, 16, _>(digit))?;
    write_text(out, br#"","topic":""#, message.topic)?;
    write_text(out, br#"","stream":""#, message.stream)?;
    write_number(out, br#"","seq":"#, message.seq.0)?;
    write_number(out, br#","age_us":"#, message.age.as_micros() as u64)?;
    match str::from_utf8(message.payload) {
        Ok(text) => write_text(out, br#","payload":""#, text)?,
        Err(_) => write_base64(out, br#","payload_base64":""#, message.payload)?,
    }
    out.write_all(br#""}"#)
}

/// The time and the age in a line of a recording that `write` has made, without parsing the rest.
pub fn times(line: &[u8]) -> Option<(Duration, Duration)> {
    fn number(text: &[u8]) -> Option<(Duration, &[u8])> {
        let (digits, rest) = text.split_at(text.iter().position(|it| !it.is_ascii_digit())?);
        Some((Duration::from_micros(str::from_utf8(digits).ok()?.parse().ok()?), rest))
    }
    const AGE: &[u8] = br#","age_us":"#;
    let (at, rest) = number(line.strip_prefix(br#"{"at_us":"#)?)?;
    let rest = rest.strip_prefix(br#","event":"message""#)?;
    // Within a string its quotes would be escaped.
    Some((at, number(&rest[rest.windows(AGE.len()).position(|it| it == AGE)? + AGE.len()..])?.0))
}

#[inline(always)]
fn write_number(out: &mut impl Write, before: &[u8], number: u64) -> io::Result<()> {
    out.write_all(before)?;
    out.write_all(itoa::Buffer::new().format(number).as_bytes())
}

#[inline(always)]
fn write_text(out: &mut impl Write, before: &[u8], text: &str) -> io::Result<()> {
    out.write_all(before)?;
    let mut rest = text.as_bytes();
    while let Some(place) = first_to_escape(rest) {
        out.write_all(&rest[..place])?;
        match rest[place] {
            byte @ (b'"' | b'\\') => out.write_all(&[b'\\', byte])?,
            b'\n' => out.write_all(br"\n")?,
            b'\r' => out.write_all(br"\r")?,
            b'\t' => out.write_all(br"\t")?,
            8 => out.write_all(br"\b")?,
            12 => out.write_all(br"\f")?,
            byte => write!(out, r"\u{byte:04x}")?,
        }
        rest = &rest[place + 1..];
    }
    out.write_all(rest)
}

/// The compiler tests a whole block in a few instructions.
#[inline]
fn first_to_escape(bytes: &[u8]) -> Option<usize> {
    let needs_escape = |byte: &u8| (*byte < b' ') | (*byte == b'"') | (*byte == b'\\');
    let is_plain = |block: &&[u8; 16]| !block.iter().fold(false, |any, byte| any | needs_escape(byte));
    let start = 16 * bytes.as_chunks().0.iter().take_while(is_plain).count();
    bytes[start..].iter().position(needs_escape).map(|place| start + place)
}

fn write_base64(out: &mut impl Write, before: &[u8], bytes: &[u8]) -> io::Result<()> {
    out.write_all(before)?;
    let mut text = [0; 1024];
    bytes.chunks(text.len() / 4 * 3).try_for_each(|part| {
        let len = BASE64.encode_slice(part, &mut text).expect("three bytes take four characters");
        out.write_all(&text[..len])
    })
}

#[cfg(test)]
mod tests {
    use lineside_proto::{Epoch, Event, Seq, Source};

    use super::*;
    use crate::event_output::Json;

    #[test]
    fn any_message_comes_out_as_it_does_through_serde() {
        let mut rng = fastrand::Rng::with_seed(1);
        for _ in 0..20_000 {
            let mut text = |longest| {
                let (len, odd_in) = (rng.usize(..longest), rng.u8(1..100));
                let mut letter = || match rng.u8(..odd_in) {
                    0 if rng.bool() => rng.char('\0'..='\u{7f}'),
                    0 => rng.char(..),
                    _ => rng.alphanumeric(),
                };
                String::from_iter((0..len).map(|_| letter()))
            };
            let (publisher, topic, stream, mut payload) = (text(40), text(40), text(40), text(2000).into_bytes());
            if rng.bool() {
                rng.fill(&mut payload);
            }
            let mut number = || rng.u64(..) >> rng.u8(..64);
            let source = Source { publisher: &publisher, epoch: Epoch(number()) };
            let mut message = Message::new(source, &topic, &stream, Seq(number()), &payload);
            message.age = if number() % 9 == 0 { Duration::MAX } else { Duration::from_nanos(number()) };
            let full = serde_json::to_string(&Json::of(Event::Message(message))).unwrap();
            for (at_us, expected) in [(None, full.clone()), (Some(12), full.replacen('{', r#"{"at_us":12,"#, 1))] {
                let mut written = Vec::new();
                write(&mut written, at_us, &message).unwrap();
                assert_eq!(String::from_utf8(written).unwrap(), expected);
            }
        }
    }
}
