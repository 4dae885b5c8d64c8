"""Prints the aspects of every signal 017, and every notice, with a warning whenever one may be stale."""

import sys

import lineside

with lineside.Subscriber("signal.*.017") as subscriber:
    for event in subscriber:
        match event:
            case lineside.Message(topic, payload):
                print(f"{topic}: {payload.decode()}", flush=True)
            case lineside.Behind(topic):
                print(f"{topic} may be stale", file=sys.stderr)
            case lineside.Current(topic):
                print(f"{topic} is live again", file=sys.stderr)
            case notice:
                print(notice, file=sys.stderr)
