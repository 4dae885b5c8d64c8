"""One feed and its archive, for the scripts about a desk's audit log."""

import subprocess
import time

from net import Host, Net


def desk_beside_a_feed(**settings: object) -> Host:
    net = Net()
    feed = Host(net)
    feed.spawn("lineside", "record", "archive/", ">", "--keep", "1h")
    feed.spawn("lineside", "pub", "alarm", "{n}", "--rate", 200, "--count", 20000)
    time.sleep(3)
    return Host(net, **settings)


def printed(desk: Host, *options: object) -> int:
    """How many messages `sub` prints."""
    return desk.spawn("lineside", "sub", "alarm", *options, stdout=subprocess.PIPE).communicate()[0].count(b"\n")


def compare(count: int, log: str) -> list[str]:
    """A replay that gives 0 must have as many messages as the desk printed."""
    time.sleep(1)
    done = subprocess.run(["lineside", "replay", "archive/", "--as", log, "--speed", "max"], stdout=subprocess.PIPE)
    played = done.stdout.count(b"\n")
    what = f"the desk printed {count} messages, and its replay has {played} and gives {done.returncode}"
    print(what)
    return [what] * (played > count or (played < count and done.returncode != 3))
