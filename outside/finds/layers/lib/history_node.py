"""A publisher or a durable subscriber for histories.py.

    history_node.py publish NAME RATE ORIGIN STOP [MEMBER]
    history_node.py follow NAME SEED

A desk writes its bookmarks into its record, and at a restart throws away all that follows the last, as a database would."""

import json
import os
import random
import signal
import sys
import time

ENDING: list[int] = []


def now() -> float:
    return time.clock_gettime(time.CLOCK_BOOTTIME)


def topic_of(name: str, n: int) -> tuple[str, str, bool]:
    """The topic and stream of a life's nth event, and whether it is a retirement."""
    if n % 10 == 0:
        return f"{name}.train{n // 200}", f"{name}.train{n // 200}", n % 200 == 190
    leaf = "rare" if n % 997 == 3 else "abcdeabca"[n * 7 % 9]
    return f"{name}.{leaf}", f"{name}.de" if leaf in "de" and name != "feed" else f"{name}.{leaf}", False


def padding(n: int) -> bytes:
    return bytes([n % 251]) * (70000 if n % 1009 == 1 else n % 300)


def publish(name: str, rate: str, origin: str, stop: str, member: str | None = None) -> None:
    import lineside

    log = os.open("published", os.O_WRONLY | os.O_APPEND | os.O_CREAT)
    extra = dict(member=member, run=1, alive_within=0.5) if member else {}
    extra |= dict(history_dir=f"history{member or ''}") if name != "bare" else {}
    it = lineside.Publisher(name, scope=f"{name}.>", **extra)
    began, synced_at = float(origin) if member else now(), 0.0
    n = first = max(0, int((min(now(), float(stop)) - began - 0.3) * int(rate))) if member else 0
    epoch = 1 if member else int(it.epoch)
    it.resume_after(n) if member else it.declare_stream(f"{name}.de", [f"{name}.d", f"{name}.e"])

    def note(is_safe: bool) -> None:
        os.write(log, json.dumps([name, epoch, first, n, is_safe]).encode() + b"\n")

    while not ENDING:
        while n < (min(now(), float(stop)) - began) * int(rate):
            topic, _, is_end = topic_of(name, n := n + 1)
            number = dict(number=n) if member else {}
            it.retire(topic, **number) if is_end else it.publish(
                topic, b"%d %f " % (n, 0 if member else now()) + padding(n), **number
            )
        note(False)
        if member:
            it.alive()
        if name != "bare" and now() > synced_at + 0.3:
            progress, synced_at = it.sync_history(0.1), now()
            note(progress.on_disk == progress.published)
        time.sleep(0.005)
    it.close()
    note(name != "bare")


def follow(name: str, seed: str) -> None:
    import lineside

    draw, record = random.Random(seed), open(f"{name}.record", "a+b", buffering=0)
    record.seek(0)
    kept = record.read()
    start = kept.rfind(b'\n["bookmark"', 0, max(0, kept.rfind(b"\n"))) + 1
    end = kept.find(b"\n", start) + 1 if start else 0
    record.truncate(end)
    desk = lineside.DurableSubscriber(">", bookmark=json.loads(kept[start:end])[1] if start else None)
    lines, saved_at = [["start", now()]], 0.0
    while True:
        asked_at = now()
        # Bookmarks are taken often among notices, where a desk's state changes most.
        is_notice = lines and lines[-1][0] not in ("message", "Behind", "Current", "Retired")
        if asked_at > saved_at + 0.1 or (is_notice and draw.random() < 0.3):
            lines.append(["bookmark", desk.bookmark()])
            record.write(b"".join(json.dumps(it).encode() + b"\n" for it in lines))
            if start and is_notice and name == "fickle" and draw.random() < 0.05 and not os.path.exists("calm"):
                os.execv(sys.executable, [sys.executable, "-B", *sys.argv[:-1], seed + "+"])
            lines, saved_at, start = [], asked_at, 1
        match it := desk.next_event(0.05):
            case None:
                pass
            case lineside.Message():
                n, at, rest = it.payload.split(b" ", 2)
                is_whole = rest == padding(int(n)) and it.topic == topic_of(it.publisher, int(n))[0]
                times = [float(at), asked_at, it.published_ns / 1e9]
                lines.append(["message", it.publisher, int(it.epoch), int(n), it.seq, it.topic, is_whole, *times])
            case lineside.Loss():
                lines.append(["loss", it.publisher, int(it.epoch), it.stream, it.first, it.last, it.cause, now()])
            case _:
                about = [getattr(it, key, None) for key in ("topic", "publisher", "epoch")]
                lines.append([type(it).__name__, *about, now()])


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, lambda *_: ENDING.append(1))
    {"publish": publish, "follow": follow}[sys.argv[1]](*sys.argv[2:])
