//! Replays what the fuzzers found: one input a line, in hexadecimal. `make fuzz-corpus` renews the files.

use std::{fs, panic};

fn replay(name: &str, target: fn(&[u8])) {
    let path = format!("{}/corpus/{name}.hex", env!("CARGO_MANIFEST_DIR"));
    let corpus = fs::read_to_string(&path).unwrap();
    assert!(!corpus.is_empty());
    for (line, number) in corpus.lines().zip(1..) {
        let input = hex::decode(line.split(' ').next().unwrap_or(line)).unwrap();
        assert!(panic::catch_unwind(|| target(&input)).is_ok(), "{path}:{number} fails");
    }
}

macro_rules! replay_each {
    ($($target:ident),*) => {$(
        #[test]
        fn $target() {
            replay(stringify!($target), lineside_fuzz::$target);
        }
    )*};
}

replay_each!(parser, envelope, decoder, publisher, subscriber, watcher, requests);
