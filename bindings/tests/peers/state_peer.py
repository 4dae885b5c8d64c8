"""Keyed state, driven by lines. tests/state.rs describes them."""

import itertools
import sys

import lineside

if sys.argv[1] == "keep":
    with lineside.Publisher(sys.argv[2]) as publisher:
        for line in sys.stdin:
            match line.split():
                case ["put", key, value]:
                    publisher.put("state.shared", key, bytes.fromhex(value))
                case ["delete", key]:
                    publisher.delete("state.shared", key)
                case _:
                    publisher.mark_complete()
                    print("complete", flush=True)
else:
    expected = sys.argv[2:]
    live = lineside.LiveMap("state.>", expect=expected) if sys.argv[1] == "latest" else None
    updates = (it for _ in itertools.count() for it in live.changes()) if live else lineside.Watcher("state.>", expect=expected)
    for update in updates:
        match update:
            case lineside.Put(name, _, key, bytes_):
                print("put", name, key, bytes_.hex(), flush=True)
            case lineside.Delete(name, _, key):
                print("delete", name, key, flush=True)
            case lineside.Unreadable(name):
                print("unreadable", name, flush=True)
            case lineside.InStep(name, _, seq):
                print("in_step", name, seq, flush=True)
            case lineside.Stale(name):
                print("stale", name, flush=True)
            case lineside.Fresh(name):
                print("fresh", name, flush=True)
            case lineside.Synced(publishers):
                print("synced", *publishers, flush=True)
