"""A member of the feed `trains` and a desk, which both obey the script. Each message has a label and its number."""

import json
import os
import select
import sys
import threading
import time

from rig import hear, say


def member(name, run=1):
    import lineside

    publisher, is_level = lineside.Publisher("trains", member=name, run=int(run), alive_within=0.5), True
    publisher.resume_after(0)
    while True:
        say("ready")
        while not select.select([sys.stdin], [], [], 0.02)[0]:
            if is_level:
                publisher.alive()
        match json.loads(hear() or os._exit(0)):
            case "publish", topic, label, first, last:
                for number in range(first, last + 1):
                    publisher.publish(topic, f"{label} {number}".encode(), number=number)
            case "retire", topic, number:
                publisher.retire(topic, number=number)
            case "after", number:
                publisher.resume_after(number)
            case "has_source", is_level:
                if not is_level:
                    publisher.source_gone()
            case ["close"]:
                is_level = False
                publisher.finish()
                threading.Thread(target=publisher.close).start()


def desk():
    import lineside

    subscriber = lineside.Subscriber()
    while True:
        say("ready")
        while not select.select([sys.stdin], [], [], 0)[0]:
            for event in subscriber.poll(0.02):
                fields = {it: getattr(event, it, None) for it in ("topic", "seq", "first", "last", "cause")}
                say(type(event).__name__, time=time.monotonic(), text=getattr(event, "payload", b"").decode(), **fields)
        pattern, rewind = json.loads(hear() or os._exit(0))
        subscriber.subscribe(pattern, rewind=rewind)


def start(rig, role, *name):
    process = rig.role(name[0] if name else "desk", role, *name)
    process.expect("ready")
    return process


def order(processes, *words):
    for it in processes:
        it.tell(json.dumps(words))
    for it in processes:
        it.expect("ready")


def story(screen):
    """The messages that a desk has had, and its loss notices."""
    losses = [(it["first"], it["last"], it["cause"]) for it in screen.all("Loss")]
    return [it["text"] for it in screen.all("Message")], losses


def untold(screen, label, numbers):
    """Those of these numbers that were not delivered, and that no notice of any run names."""
    texts, losses = story(screen)
    return [n for n in numbers if f"{label} {n}" not in texts and not any(a <= n <= (b or n) for a, b, _ in losses)]
