"""The load of drive.rs, through Python."""

import sys
import time

import lineside

count, size, done = int(sys.argv[2]), int(sys.argv[3]), 0
payloads = [bytes([ord("a") + n]) * size for n in range(26)]
if sys.argv[1] == "pub":
    with lineside.Publisher("p0") as publisher:
        rate, began = float(sys.argv[4]), time.monotonic()
        while done < count:
            due = min(count, int((time.monotonic() - began) * rate))
            for n in range(done, due):
                publisher.publish("t.0", payloads[n % 26])
            done = due
            time.sleep(0.001)
else:
    subscriber = lineside.Subscriber("t.*")
    while done < count:
        for event in subscriber.poll(0.02):
            if type(event) is lineside.Message:
                if event.payload != payloads[done % 26]:
                    sys.exit(f"message {done} is wrong")
                done += 1
            elif type(event) is lineside.Loss:
                sys.exit(f"a loss after {done} messages")
