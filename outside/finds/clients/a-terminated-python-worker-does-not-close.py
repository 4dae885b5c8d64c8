#!/usr/bin/env python3
"""Two kinds of worker of `multiprocessing` publish, and are then ended with `terminate()`. Both die at once with no close.

One is forked by another worker that has a publisher. The other is spawned, and opens its publisher as the program's module
is imported. In the control the first one's parent has no publisher, and the second opens its own in its function."""

import sys
import time

from rig import CONTROL, main, say, verdict

COUNT = 100

PROGRAM = f"""
import multiprocessing, sys, time
import lineside

kind, context = sys.argv[1], multiprocessing.get_context(sys.argv[1])
early = lineside.Publisher(kind) if __name__ == "__mp_main__" and not {CONTROL} else None

def work(is_done):
    publisher = early or lineside.Publisher(kind)
    for _ in range({COUNT}):
        publisher.publish("job.done", bytes(10_000))
    is_done.set()
    time.sleep(60)

def supervise():
    own = lineside.Publisher("supervisor") if kind == "fork" and not {CONTROL} else None
    is_done = context.Event()
    worker = context.Process(target=work, args=[is_done])
    worker.start()
    assert is_done.wait(10)
    worker.terminate()
    worker.join()
    print("ended", flush=True)

if __name__ == "__main__":
    context.Process(target=supervise).start() if kind == "fork" else supervise()
"""


def desk():
    import lineside

    subscriber = lineside.Subscriber("job.>")
    say("ready")
    for event in subscriber:
        say(type(event).__name__, publisher=getattr(event, "publisher", None))


def scene(rig):
    subscriber, program, kinds = rig.role("desk", desk), rig.file("service.py", PROGRAM), ("fork", "spawn")
    subscriber.expect("ready")
    for kind in kinds:
        rig.start("feed", sys.executable, program, kind).expect("ended")
    time.sleep(13)

    def told_of(kind):
        return {
            what: sum(it["publisher"] == kind for it in subscriber.all(what)) for what in ("Message", "Closed", "Loss")
        }

    expected, came = {"Message": COUNT, "Closed": 1, "Loss": 0}, {kind: told_of(kind) for kind in kinds}
    return verdict(f"{expected} of each", came, any(it != expected for it in came.values()))


if __name__ == "__main__":
    main(scene)
