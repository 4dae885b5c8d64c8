# An error quotes the bus key

Status: fixed

**Found by** an outside test of networks and keys.

**How it showed.** `lineside sub t --config bus.key` printed the secret, and so did `LINESIDE_KEY_FILE` when it held the key's text in place of a path. Either puts the key in a service's log.

**Cause.** The TOML parser's message includes the line at fault, and `BadSetting` includes the value. A search for the same mistake found the key's text in `LINESIDE_CONFIG` or any other setting, and `put --load` of a key file with no comment line.

**Fix.** A settings file's errors give only the line's number. `Config::set` refuses a key's text. The library's errors about settings, and every error of the command, go through `without_keys`, which hides each run of 32 or more hexadecimal digits.
Quoting no values at all was the other option, but a path that cannot be read is of little help without the path.

**Tests.** `no_error_of_the_library_quotes_a_key` and `a_key_given_in_the_wrong_place_is_refused_and_not_quoted`.

**Cost.** A long hash in a path or a state key is hidden in errors too. A usage error still repeats the argument at fault, which `ps` shows to every user anyway.
