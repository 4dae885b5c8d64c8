"""Prints every signal's aspect once the picture is whole."""

import lineside

with lineside.LiveMap("signal.>", expect=["north-box"]) as live:
    live.wait_until_complete(timeout=30)
    for entry in live.entries():
        print(f"{entry.key}: {entry.value.decode()}{'' if entry.is_live else ' (stale)'}")
