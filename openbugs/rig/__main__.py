"""Runs one case: python3 -m rig NAME PADDOCK FOLDER [--control].

The last line begins with WRONG if the bug showed, and with RIGHT if it didn't. Anything else is a broken set-up,
or a failure that the case's SYMPTOM doesn't match.
"""

import importlib
import os
import re
import resource
import signal
import sys
import traceback
from pathlib import Path

from rig.system import mount_memory, sh
from rig.world import World

LIMIT_S = 330


def give_up(*_: object) -> None:
    raise SystemExit(f"the case has run for {LIMIT_S} s")


def main() -> None:
    if os.getpid() != 1:
        sys.exit("a case changes its network and its mounts, so run it by the Go test, which gives it its own")
    name, binary, folder, *flags = sys.argv[1:]
    signal.signal(signal.SIGALRM, give_up)
    signal.alarm(LIMIT_S)
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    sh("ip link set lo up mtu 1500")
    mount_memory(Path(folder), "16g")  # so that no case waits for another's fsyncs
    world = World(binary, Path(folder), control="--control" in flags)
    try:
        case = importlib.import_module("cases." + name.replace("-", "_"))
        right, saw = case.check(world)
        saw = " ".join(saw.split())
        assert right or re.search(case.SYMPTOM, saw), f"that isn't this bug's symptom: {saw}"
        print("RIGHT:" if right else "WRONG:", saw)
    except BaseException:
        for log in sorted(world.folder.glob("*/*.log")):
            print(f"--- {log.name}", *log.read_text(errors="replace").splitlines()[-8:], sep="\n")
        traceback.print_exc(file=sys.stdout)
    sys.stdout.flush()
    os._exit(0)  # without waiting for threads


main()
