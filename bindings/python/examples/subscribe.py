"""Prints the aspects of every signal 017, and every notice about their publishers."""

import sys

import lineside

with lineside.Subscriber("signal.*.017") as subscriber:
    for event in subscriber:
        match event:
            case lineside.Message(topic, payload):
                print(f"{topic}: {payload.decode()}", flush=True)
            case notice:
                print(notice, file=sys.stderr)
