#!/usr/bin/env python3
"""Prints what each kind of node on this machine uses, over some seconds.

    PADDOCK_TOKEN=... results/nodes.py DIR SECONDS

DIR is the --dir of `paddock dev` or `paddock fleet run`. Rates are for one node and one second.
"""

import json
import os
import sys
import time
import urllib.request
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

COUNTERS = {
    "paddock_peer_writes_total": "writes",
    "paddock_peer_sent_bytes_total": "bytes",
    "paddock_peer_dials_total": "dials",
    "paddock_store_calls_total": "calls",
    "paddock_store_head_syncs_total": "fsyncs",
}
RATES = ["millicores", *COUNTERS.values()]
LEVELS = ["own_mb", "files"]


def flag(node, name):
    argv = node["argv"]
    return argv[argv.index(name) + 1] if name in argv else ""


def kind(node):
    return f"{node['role']} {flag(node, '--group').split('=')[0]}"


def sample(node):
    proc, found = Path("/proc", str(node["pid"])), defaultdict(float, at=time.monotonic())
    ticks = (proc / "stat").read_text().rsplit(")", 1)[1].split()[11:13]
    found["millicores"] = 1000 * sum(map(int, ticks)) / os.sysconf("SC_CLK_TCK")
    found["own_mb"] = int((proc / "status").read_text().split("RssAnon:")[1].split()[0]) / 1000
    found["files"] = len(os.listdir(proc / "fd"))
    host, _, port = flag(node, "--metrics-listen").rpartition(":")
    if url := node.get("url") or (port and f"http://{host or 'localhost'}:{port}"):
        request = urllib.request.Request(url + "/metrics", headers={"Authorization": "Bearer " + os.environ["PADDOCK_TOKEN"]})
        for line in urllib.request.urlopen(request, timeout=30).read().decode().splitlines():
            if column := COUNTERS.get(line.replace("{", " ").split(" ")[0]):
                found[column] += float(line.split()[-1])
    return found


def main(folder, seconds):
    nodes = json.loads(Path(folder, "cluster.json").read_text())["nodes"]
    with ThreadPoolExecutor(8) as pool:
        before = list(pool.map(sample, nodes))
        time.sleep(float(seconds))
        after = list(pool.map(sample, nodes))
    kinds = defaultdict(list)
    for node, a, b in zip(nodes, before, after):
        kinds[kind(node)].append([(b[c] - a[c]) / (b["at"] - a["at"]) for c in RATES] + [b[c] for c in LEVELS])
    print(f"{'median / most':24}", *(f"{c:>15}" for c in RATES + LEVELS))
    for name, rows in kinds.items():
        cells = (f"{sorted(c)[len(c) // 2]:.1f}/{max(c):.0f}" for c in zip(*rows))
        print(f"{len(rows):4} {name:19}", *(f"{cell:>15}" for cell in cells))


if __name__ == "__main__":
    if len(sys.argv) != 3 or "PADDOCK_TOKEN" not in os.environ:
        sys.exit(__doc__)
    main(*sys.argv[1:])
