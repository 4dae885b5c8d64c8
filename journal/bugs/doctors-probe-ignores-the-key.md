# `doctor --probe` passes a host whose key file is missing

Status: fixed

**Found by:** an outside test of the operator's tools, on real processes.

**How it showed.** It gave 0 on a host where no process could start.

**Cause.** Only the check that listens for publishers read the key, and the probe takes its place.

**Fix.** One check opens every file that the settings name, before either.

**Test.** `keys_that_differ`, in `operators/doctor.rs`.
