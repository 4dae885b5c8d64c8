//! The libraries on hardened hosts.

use lineside_interop::in_repository;
use lineside_testnet::{Namespace, mortal};

#[test]
#[ignore = "needs what `make test-languages` builds"]
fn the_jar_gives_the_cure_for_a_noexec_temporary_directory() {
    let script = "mount -t tmpfs -o noexec none /mnt; exec java -Djava.io.tmpdir=/mnt -cp java:lineside.jar Publish";
    let mut command = mortal("unshare");
    command.args(["--mount", "sh", "-ec", script]).current_dir(in_repository("target/bindings"));
    let output = Namespace::new().unwrap().run(|| command.output().unwrap());
    let log = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && log.contains("noexec") && log.contains("lineside.library"), "{log}");
}
