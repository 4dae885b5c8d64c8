//! libFuzzer's way in to [`lineside_fuzz::requests`].
#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| lineside_fuzz::requests(input));
