#!/usr/bin/env python3
"""Checks stated limits, settings and what goes on the wire, through the command and the Python library.

limits.py BIN_DIR INCLUDE_DIR
"""

import os
import shutil
import socket
import subprocess
import sys
import threading
import time

sys.dont_write_bytecode = True
from rig import HERE, Host, Node, lan, main, work

wrong = []


def expect(promise, holds, *details):
    print(f"P{promise}", "held" if holds else "BROKEN", *details)
    wrong.extend([f"P{promise}"] * (not holds))


def fails(call, *arguments, **settings):
    try:
        call(*arguments, **settings)
    except (ValueError, OSError, RuntimeError, BufferError) as error:
        return str(error)


def command(words, text="", **variables):
    line = [f"{sys.argv[1]}/lineside", *words.split()]
    return subprocess.run(line, input=text, text=True, capture_output=True, env=os.environ | variables, timeout=20)


def check_settings():
    bad = "groups=1 groups=32768 ttl=0 ttl=256 dscp=64 max_datagram=479 max_datagram=65508 window=99ms window=86401s"
    bad += f" behind_after=99ms window_bytes=1048575 held_bytes=65535 bus={'b' * 65} desk_name={'d' * 33} nonsense=1"
    send = "pub m.a x --set close_linger=0s"
    for promise, settings in ((115, bad), (116, "first_group=224.0.0.9 peers=127.0.0.01 peers=127.1")):
        taken = [it for it in settings.split() if not command(f"{send} --set {it}").returncode]
        expect(promise, not taken, *taken)
    with open(work("toml"), "w") as file:
        file.write('bus = "file"\n')
    buses = {it: lineside.Subscriber("m.a", bus=it) for it in ("file", "variable", "flag")}
    send = "pub m.a x --set close_linger=1s"
    command(send, LINESIDE_CONFIG=work("toml"))
    command(send, LINESIDE_CONFIG=work("toml"), LINESIDE_BUS="variable")
    command(f"{send} --set bus=flag", LINESIDE_CONFIG=work("toml"), LINESIDE_BUS="variable")
    counts = [len(take(it, 0.2)) for it in buses.values()]
    expect(114, counts == [1, 1, 1] and command(send, LINESIDE_NONSENSE="1").returncode, counts)
    expect(119, [command(it).returncode for it in (send, "get none --timeout 1s", "nonsense")] == [0, 1, 2])
    expect(95, fails(lineside.Publisher, "p", sources="127.0.0.9", first_group="232.1.0.0"))
    command(f"keygen {work('key')}")
    expect(110, os.stat(work("key")).st_mode & 0o077 == 0)
    expect(111, fails(lineside.Publisher, "p", key_file=work("none")) and command(f"{send} --config none").returncode)


def take(subscriber, seconds):
    until, messages = time.monotonic() + seconds, []
    while time.monotonic() < until:
        messages += [it for it in subscriber.poll(0.05) if isinstance(it, lineside.Message)]
    return messages


def check_sizes():
    publisher, desk = lineside.Publisher("sizes"), lineside.Subscriber("a.*", "b.>")
    for topic in ("a", "a.x", "a.x.y", "b", "b.x", "b.x.y"):
        publisher.publish(topic, b"")
    expect(72, sorted(it.topic for it in take(desk, 1)) == ["a.x", "b.x", "b.x.y"])
    expect(72, fails(desk.subscribe, "foo*") and all(fails(publisher.publish, it, b"") for it in ("a.*", "t" * 201)))
    payload = os.urandom(1 << 20)
    publisher.publish("a.x", payload)
    expect(17, [it.payload for it in take(desk, 2)] == [payload] and fails(publisher.publish, "a.x", payload + b"x"))
    refusals = [bool(fails(publisher.put, "s.x", "k" * it, b"")) for it in (0, 1, 255, 256)]
    expect(104, refusals == [True, False, False, True] and fails(publisher.put, "s.x", "k", payload))
    many = lineside.Publisher("many", bus="many", close_linger="0s")
    count = next(it for it in range(70000) if fails(many.publish, f"t.{it}", b""))
    expect(86, count == 65536, count)
    many.close()
    command("pub b.m --name feed --member a --run 1 --alive-within 1s --set close_linger=1s", "\ufeff17 x\r\n\n18 y\n")
    got = [(it.seq, it.payload) for it in take(desk, 0.5)]
    for promise in (103, 124):
        expect(promise, got == [(17, b"x"), (18, b"y")], got)
    with open(work("load"), "w") as file:
        file.write("a=1\nbare\n")
    expect(123, command(f"put b.s --load {work('load')}").returncode and not take(desk, 0.5))


def check_wire():
    source, hosts, frames = Host(), [Host() for _ in range(8)], []
    tap = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(3))
    tap.setsockopt(socket.SOL_SOCKET, 33, 1 << 26)  # SO_RCVBUFFORCE
    tap.bind((f"{source.name}-0", 3))

    def listen():
        while frame := tap.recv(70000):
            if frame[9] == 17 and socket.inet_ntoa(frame[12:16]) == source.addresses[0]:
                frames.append((socket.inet_ntoa(frame[16:20]), int.from_bytes(frame[20:22]), frame[1] >> 2, len(frame)))

    threading.Thread(target=listen, daemon=True).start()
    desks = [Node(it, "sub", interface="eth0")("sub 1 m.>") for it in hosts]
    settings = {"interface": "eth0", "dscp": 40, "catch_up_dscp": 8, "max_rate": 500000}
    publisher = Node(source, "pub", "p", "-", 0, 0, **settings)("declare m.a", "run m.a 50")
    time.sleep(2)
    ages = sorted(int(it[0]) - int(it[10]) for it in desks[0].lines("M"))
    expect(81, ages[len(ages) // 4] < 5000, ages[len(ages) // 4], "us")
    publisher("stop", "burst m.a 8000")
    time.sleep(6)
    times = [int(it[0]) for it in desks[0].lines("M")[-8000:]]
    expect(78, 8000 * 240 / (times[-1] - times[0]) < 0.5, times[-1] - times[0], "us")
    publisher("run m.a 500")
    time.sleep(1)
    source.cut("out")
    time.sleep(2)
    before = len(frames)
    source.mend()
    time.sleep(2)
    repairs = [it[0].startswith("239.") for it in frames[before:] if it[2] == 8]
    expect(15, sum(repairs) > len(repairs) / 2, sum(repairs), "of", len(repairs))
    expect(96, {it[2] for it in frames} == {8, 40} and max(it[3] for it in frames) <= 1280, {it[2] for it in frames})
    expect(94, {it[1] for it in frames} == {13456}, {it[1] for it in frames})
    expect(66, sum(it[0] == "224.0.0.1" for it in frames) >= 12)


def scene():
    global lineside
    shutil.copytree(f"{HERE}/../../../bindings/python/python/lineside", work("lineside"))
    shutil.copy(f"{sys.argv[1]}/liblineside_python.so", work("lineside", "_native.abi3.so"))
    sys.path.insert(0, work())
    os.environ["LINESIDE_INTERFACE"] = "lo"
    import lineside

    lan()
    check_settings()
    check_sizes()
    check_wire()
    return wrong


main(scene)
