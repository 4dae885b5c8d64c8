#!/usr/bin/env python3
"""incl.py DATA FROM UNTIL LEAST: a tree of desks' own time, from a profile with whole stacks."""
import collections, os, pickle, re, subprocess, sys
data, lo, hi, least = sys.argv[1], *map(float, sys.argv[2:5])
if not os.path.exists(data + ".i") or os.path.getmtime(data + ".i") < os.path.getmtime(data):
    origin = float(re.search(r"time 0 at ([0-9.]+)", open(data + ".err").read())[1])
    text = subprocess.run(["perf", "script", "-i", data, "-F", "pid,time,ip,sym", "--no-inline"], capture_output=True, text=True, errors="replace").stdout
    out = []
    for block in text.split("\n\n"):
        lines = block.strip().split("\n")
        head = re.match(r"(.*?)\s+([0-9.]+):", lines[0])
        if head: out.append((float(head[2]) - origin, head[1], [(it.strip().startswith("ffff") and len(it.split()[0]) == 16, sys.intern(it.strip().split(" ", 1)[-1])) for it in lines[1:] if "ffffffffffffffff" not in it]))
    pickle.dump(out, open(data + ".i", "wb"))
def short(name):
    name = re.sub(r"::h[0-9a-f]{16}|\.llvm.*|::_?\{\{closure\}\}|<impl [^>]*>::|\$LT\$impl.*?\$GT\$::", "", name)
    return ".".join(re.sub(r"<[^<>]*>", "", re.sub(r" as [^>]*>|^<", "", name)).split("::")[-2:])[-34:]
tree, total = collections.Counter(), 0
out = pickle.load(open(data + ".i", "rb"))
desks = {it[1] for it in out if any("worker::desk" in n for _, n in it[2])}
for time, comm, frames in out:
    kernel, user = [n for k, n in frames if k], [n for k, n in frames if not k][::-1]
    if not lo <= time < hi or "net_rx_action" in kernel or any("sysvec" in it for it in kernel): continue
    if comm not in desks: continue
    path = [short(it) for it in user if re.match(r"<?lineside", it) and not re.search(r"lab::main|worker::main|Standby::attend", it)]
    path += ["K:" + ("fault" if "asm_exc_page_fault" in kernel else "sys")] if kernel else ["malloc"] if any(re.search("malloc|free$|realloc", it) for it in user[-2:]) else []
    for top in ("datagrams.handle_read_datagram", "review.poll_transmit", "Subscriber.poll_at_most"):
        if top in path: path = path[path.index(top):]; break
    total += 1
    for n in range(1, len(path) + 1): tree[tuple(path[:n])] += 1
def show(p):
    kids = sorted((it for it in tree if it[:-1] == p and tree[it] * 100 >= least * total), key=lambda it: -tree[it])
    return "(" + " ".join(f"{it[-1]} {tree[it] * 100 / total:.1f}{show(it)}" for it in kids) + ")" if kids else ""
print(total, show(()))
