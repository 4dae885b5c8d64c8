# A settings file that cannot be reached turned encryption off

Status: fixed

**How it showed.** `/etc/lineside.toml` named a key, but was a link into a directory of mode 700, or onto a volume that was not
mounted yet. The process started with the defaults, published in clear, and said nothing.

**Cause.** `Config::load_from` asked `Path::exists`, which is false for every error.

**Fix.** The file is absent only if the name itself is not found. Anything else is read, and failing to is an error. Every language loads its settings here.

**Test.** `a_system_file_that_cannot_be_reached_does_not_turn_encryption_off`, in `lineside-cli --test operators`.

**Attacked by someone else:** a link to nowhere, a loop of links, a directory, a missing key, and empty `LINESIDE_CONFIG` and `LINESIDE_KEY_FILE`. Each was refused.
