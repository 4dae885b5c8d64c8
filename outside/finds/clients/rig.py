"""What the scripts share: a private network, the clients of the build under test, and the exit codes.

A script is also its own applications: `rig.role(function)` runs that function in a new process.
"""

import json
import os
import shutil
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from pathlib import Path

CONTROL = os.environ.get("CONTROL") == "1"
LONGEST_RUN_S = 115


class CouldNotJudge(Exception):
    pass


def need(condition, what):
    if not condition:
        raise CouldNotJudge(what)


def say(what, **fields):
    """For an application: writes one line to the script."""
    os.write(1, (json.dumps({"what": what, **fields}) + "\n").encode())


def hear():
    """For an application: waits for a line from the script."""
    return sys.stdin.readline().strip()


class Process:
    def __init__(self, command, env):
        pipe = subprocess.PIPE
        self.popen = subprocess.Popen([*map(str, command)], stdin=pipe, stdout=pipe, env=env, text=True)
        self.lines, self.taken = [], {}
        self.reader = threading.Thread(target=self._read, daemon=True)
        self.reader.start()

    def _read(self):
        for line in self.popen.stdout:
            self.lines.append(json.loads(line) if line.startswith("{") else {"what": line.strip()})

    def all(self, what):
        return [it for it in self.lines if it.get("what") == what]

    def expect(self, what, timeout=20):
        """Returns the next line of that kind."""
        deadline, index = time.monotonic() + timeout, self.taken.get(what, 0)
        while True:
            is_running = self.reader.is_alive()
            if len(found := self.all(what)) > index:
                self.taken[what] = index + 1
                return found[index]
            need(is_running and time.monotonic() < deadline, f"no `{what}` came (exit {self.popen.poll()})")
            time.sleep(0.002)

    def tell(self, line="go"):
        print(line, file=self.popen.stdin, flush=True)

    def kill(self):
        self.popen.kill()
        self.popen.wait()


class Rig:
    """Each host is a network namespace on one bridge, and is made when it is first named."""

    def __init__(self, folder):
        self.lib, self.include = (Path(it).resolve() for it in sys.argv[1:3])
        self.folder, self.hosts = Path(folder), []
        self.env = {key: value for key, value in os.environ.items() if not key.startswith("LINESIDE_")}
        self.env |= {"LINESIDE_INTERFACE": "eth0", "LINESIDE_CONFIG": str(self.file("empty.toml", ""))}
        self.env |= {"PYTHONPATH": folder, "PYTHONDONTWRITEBYTECODE": "1"}
        for place in ("/dev/shm", "/run"):
            self.run("mount", "-t", "tmpfs", "none", place)
        self.run(*"ip link add switch up type bridge mcast_snooping 0".split())
        package = self.folder / "lineside"
        shutil.copytree("bindings/python/python/lineside", package, ignore=shutil.ignore_patterns("*.so"))
        (package / "_native.abi3.so").symlink_to(self.lib / "liblineside_python.so")

    def run(self, *command):
        done = subprocess.run([*map(str, command)], capture_output=True, text=True, timeout=90)
        need(done.returncode == 0, f"{command} failed: {done.stderr[-3000:]}")

    def on(self, host):
        """Returns what goes before a command that is to run on this host."""
        if host not in self.hosts:
            self.hosts.append(host)
            for line in (
                f"netns add {host}",
                f"link add to-{host} up master switch type veth peer name eth0 netns {host}",
                f"-n {host} address add 10.9.0.{len(self.hosts)}/24 dev eth0",
                f"-n {host} link set eth0 up",
                f"-n {host} link set lo up",
            ):
                self.run("ip", *line.split())
        return ["ip", "netns", "exec", host]

    def cut(self, host):
        """The host keeps its carrier, as in a fault further off."""
        self.run("ip", "link", "set", f"to-{host}", "nomaster")

    def mend(self, host):
        self.run("ip", "link", "set", f"to-{host}", "master", "switch")

    def start(self, host, *command, **env):
        return Process([*self.on(host), *command], self.env | env)

    def role(self, host, function, *arguments, **env):
        return self.start(host, sys.executable, sys.argv[0], "--role", function.__name__, json.dumps(arguments), **env)

    def file(self, name, text):
        (self.folder / name).write_text(text)
        return self.folder / name

    def java(self, name, source):
        """Compiles a program with the project's classes, and returns its command."""
        classes = sorted(Path("bindings/java/src/main/java/org").rglob("*.java"))
        self.run("javac", "-d", self.folder / "classes", self.file(f"{name}.java", source), *classes)
        library = f"-Dlineside.library={self.lib / 'liblineside_jni.so'}"
        return ["java", "-XX:-UsePerfData", library, "-cp", self.folder / "classes", name]

    def rust(self, source):
        """Compiles a program with the build's crate, and returns its path. PROGRAM names one that is compiled already."""
        if program := os.environ.get("PROGRAM"):
            return program
        program, deps = self.folder / Path(source).stem, self.lib / "deps"
        crate = max(deps.glob("liblineside-*.rlib"), key=os.path.getmtime, default=None)
        need(crate, f"{deps} has no crate; give a folder that cargo has built into")
        self.run(
            *"rustc --edition 2024 -O -C lto=thin -L".split(), deps, f"--extern=lineside={crate}", "-o", program, source
        )
        return program


def verdict(expected, came, is_wrong):
    print(f"expected: {expected}\ncame:     {came}\n{'THE BUG SHOWED' if is_wrong else 'the bus behaved'}")
    return bool(is_wrong)


def main(scene):
    """Runs a role, or else the scene, in namespaces whose processes all end with it."""
    if sys.argv[1:2] == ["--role"]:
        scene.__globals__[sys.argv[2]](*json.loads(sys.argv[3]))
        return
    code, folder = 2, os.environ.pop("RIG_FOLDER", None)
    try:
        need(len(sys.argv) == 3, "usage: SCRIPT LIBDIR INCLUDEDIR")
        os.environ["PATH"] += ":/usr/sbin:/sbin"
        if folder:
            code = 11 if scene(Rig(folder)) else 10
        else:
            with tempfile.TemporaryDirectory(prefix="clients-") as folder:
                unshare = "unshare --net --pid --fork --kill-child --mount-proc".split()
                env = os.environ | {"RIG_FOLDER": folder}
                inner = subprocess.run([*unshare, sys.executable, "-B", *sys.argv], env=env, timeout=LONGEST_RUN_S)
                code = {10: 0, 11: 1}.get(inner.returncode, 2)
    except CouldNotJudge as why:
        print(f"could not judge: {why}")
    except Exception:  # noqa: BLE001
        traceback.print_exc()
    sys.stdout.flush()
    os._exit(code)
