#!/usr/bin/env python3
"""prof.py DATA FROM UNTIL WHAT...: cores by kind of work, from a profile of the whole machine (199 Hz)."""
import collections, os, pickle, re, subprocess, sys
data, lo, hi = sys.argv[1], float(sys.argv[2]), float(sys.argv[3])
if not os.path.exists(data + ".p"):
    origin = float(re.search(r"time 0 at ([0-9.]+)", open(data + ".err").read())[1])
    text = subprocess.run(["perf", "script", "-i", data, "-F", "comm,time,ip,sym", "--no-inline"], capture_output=True, text=True, errors="replace").stdout
    samples = []
    for block in text.split("\n\n"):
        lines = block.strip().split("\n")
        head = re.match(r"(.*?)\s+([0-9.]+):", lines[0])
        if head:
            frames = [it.strip().split(" ", 1) for it in lines[1:]]
            kernel = [sys.intern(it[-1]) for it in frames if it[0].startswith("ffff") and len(it[0]) == 16]
            user = [it[-1] for it in frames if len(it[0]) < 16][:1]
            samples.append((float(head[2]) - origin, head[1], kernel, user[0] if user else ""))
    pickle.dump(samples, open(data + ".p", "wb"))
samples = [it for it in pickle.load(open(data + ".p", "rb")) if lo <= it[0] < hi]
def short(name):
    name = re.sub(r"::h[0-9a-f]{16}|\.llvm.*|::_?\{\{closure\}\}|<impl [^>]*>::|\$LT\$impl.*?\$GT\$::", "", name)
    return ".".join(re.sub(r"<[^<>]*>", "", re.sub(r" as [^>]*>|^<", "", name)).split("::")[-2:])[-34:]
def kind(comm, k):
    if not k: return "user:" + (comm[9:13] or "app")
    if "net_rx_action" in k:
        top = k[:k.index("net_rx_action")]
        if any("igmp" in it for it in top): return "net:igmp"
        if "ip_rcv" in top or "ip_list_rcv" in top: return "net:host"
        return "net:bridge"
    if any(it.startswith("asm_sysvec") or "common_interrupt" in it for it in k):
        if "handle_softirqs" in k: return "softirq"
        if not any("idle" in it or "halt" in it for it in k[:2]): return "irq"
    if comm == "swapper": return "idle"
    if "asm_exc_page_fault" in k: return "fault"
    for it in k:
        if it.startswith("__x64_sys_"): return it[10:]
    return "k:" + comm[:7]
def show(title, names, most):
    counts = collections.Counter(names)
    unit = int(os.environ.get("HZ", 199)) * (hi - lo)
    print(title, f"{sum(counts.values()) / unit:.1f}:", ", ".join(f"{name} {n / unit:.2f}".replace(" 0.", " .") for name, n in counts.most_common(most)))
for what in sys.argv[4:]:
    what, most = what.rsplit("=", 1)
    if what == "kinds": show(f"[{lo},{hi}]", (kind(it[1], it[2]) for it in samples), int(most))
    else: show(what, (it[2][0] if it[2] else short(it[3]) for it in samples if kind(it[1], it[2]).startswith(what)), int(most))
