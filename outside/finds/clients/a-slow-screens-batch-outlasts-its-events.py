#!/usr/bin/env python3
"""Screens in Java and Python draw once for each batch, as the guide says. Each pauses for 2 s of a feed of 5,000 messages a
second, and then takes 10 ms over each event. Its batch goes on with messages that were published long after the poll, in
place of those that have expired, so it draws nothing for 100 s, not even `Behind`. In the control they take no time."""

import time

from rig import CONTROL, main, need, say, verdict

HANDLING_MS = 0 if CONTROL else 10
# Events wait for at most 15 s.
LONGEST_BATCH_S = 25

SCREEN = """
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import org.lineside.Subscriber;

public class Screen {
    public static void main(String[] arguments) throws Exception {
        long nanos = 1_000_000 * Long.parseLong(arguments[0]);
        Subscriber subscriber = Subscriber.open();
        subscriber.subscribe("position");
        Thread.sleep(2000);
        System.out.println("polling");
        subscriber.poll(Duration.ofMillis(100), event -> LockSupport.parkNanos(nanos));
        System.out.println("drawn");
    }
}
"""


def feed():
    import lineside

    publisher = lineside.Publisher("trains")
    say("ready")
    while True:
        for _ in range(50):
            publisher.publish("position", bytes(100))
        time.sleep(0.01)


def screen():
    import lineside

    subscriber = lineside.Subscriber("position")
    time.sleep(2)
    say("polling")
    for _ in subscriber.poll(0.1):
        time.sleep(HANDLING_MS / 1000)
    say("drawn")


def scene(rig):
    java = rig.java("Screen", SCREEN)
    rig.role("feed", feed).expect("ready")
    screens = {"Java": rig.start("desk", *java, HANDLING_MS), "Python": rig.role("desk", screen)}
    for it in screens.values():
        it.expect("polling")
    time.sleep(LONGEST_BATCH_S)
    frozen = [name for name, it in screens.items() if not it.all("drawn")]
    need(all(screens[name].popen.poll() is None for name in frozen), "a screen has died")
    return verdict(f"each batch ends within {LONGEST_BATCH_S} s", f"still in their batch: {frozen}", frozen)


if __name__ == "__main__":
    main(scene)
