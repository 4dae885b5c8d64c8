//! Large worlds leave a result each, however they end, and the results of several machines merge.

use std::ffi::OsStr;
use std::process::Command;

fn swarm<A: AsRef<OsStr>>(arguments: impl IntoIterator<Item = A>) -> (Option<i32>, String) {
    let output = Command::new(env!("CARGO_BIN_EXE_lineside-lab")).arg("swarm").args(arguments).output().unwrap();
    (output.status.code(), String::from_utf8(output.stdout).unwrap())
}

#[test]
fn shards_that_run_out_of_memory_merge_into_one_table() {
    let folder = tempfile::tempdir().unwrap();
    let all = folder.path().to_str().unwrap();
    let run_shard = |index: usize| {
        let flags = format!("--large --from 9 --seeds 2 --shard {index}/2 --threads 1 --memory-gib 0.01 --out");
        let (code, printed) = swarm(flags.split(' ').chain([format!("{all}/{index}").as_str()]));
        assert_eq!(code, Some(1), "{printed}");
    };

    run_shard(0);
    let (_, half) = swarm(["--merge", all]);
    assert!(half.contains("0 of 1 worlds") && half.contains("no result for {10}"), "{half}");

    run_shard(1);
    let (code, whole) = swarm(["--merge", all]);
    assert!(code == Some(1) && whole.contains("0 of 2 worlds") && !whole.contains("no result"), "{whole}");
    assert_eq!(whole.matches("| out of memory |").count(), 2, "{whole}");
    assert_eq!(whole.matches("# lineside-lab sim THIS_FILE --stability").count(), 2, "{whole}");
}
