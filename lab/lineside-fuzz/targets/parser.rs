//! libFuzzer's way in to [`lineside_fuzz::parser`].
#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| lineside_fuzz::parser(input));
