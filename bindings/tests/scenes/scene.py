"""Python's part in tests/scenes.rs, which describes it."""

import contextlib
import signal
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from lineside import Behind, Current, Fresh, Loss, Message, Publisher, Put, Stale, Subscriber, Synced, Watcher


def show(item: object) -> None:
    match item:
        case Message(seq=seq, payload=value) | Put(seq=int(seq), value=value):
            print("item", seq, len(value), flush=True)
            if value.startswith(b"p"):
                input()
        case Loss(first=first, last=last):
            print("loss", first, last, flush=True)
        case Synced():
            print("ready", flush=True)
        case Behind("scene") | Stale():
            print("grey", flush=True)
        case Current("scene") | Fresh():
            print("live", flush=True)


def ask(receiver: Subscriber | Watcher) -> None:
    with contextlib.suppress(ValueError):
        while receiver.counters():
            time.sleep(0.001)


def read(receiver: Subscriber | Watcher) -> None:
    with receiver, contextlib.suppress(KeyboardInterrupt):
        threading.Thread(target=ask, args=[receiver], daemon=True).start()
        if isinstance(receiver, Subscriber):
            print("ready", flush=True)
        while True:
            for item in receiver.poll():
                show(item)


signal.signal(signal.SIGTERM, signal.default_int_handler)
match sys.argv[1]:
    case "feed":
        # It is left to be closed at exit.
        publisher = Publisher("feed")
        with ThreadPoolExecutor(4) as threads:
            list(threads.map(publisher.publish, ["scene"] * 1000, [b"-"] * 1000))
    case "watcher":
        read(Watcher("scene", expect=["feed"]))
    case role:
        read(Subscriber("scene", max_age=0.5 if role == "max_age" else None))
print("closed")
