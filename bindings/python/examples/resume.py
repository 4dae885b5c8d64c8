"""Prints every change to the timetable. Each run goes on from the bookmark that the last one saved."""

import sys

import lineside

with lineside.DurableSubscriber("timetable.>", bookmark_file="desk.bookmark") as desk:
    for event in desk:
        if isinstance(event, lineside.Message):
            print(f"{event.topic}: {event.payload.decode()}", flush=True)
        else:
            print(event, file=sys.stderr)
        desk.save()  # This waits for the disk, so a busy desk should save only a few times a second.
