"""At the upgrade from 0.1.0, two stores on empty directories serve on without confirmed writes."""

import shutil
import signal
import subprocess
import time

from rig import Verdict, World

FIRST_RELEASE = "87dad97"


def check(w: World) -> Verdict:
    source, old = w.path("source"), w.path("paddock")
    source.mkdir()
    subprocess.run(["tar", "x", "-C", source], input=subprocess.check_output(["git", "archive", FIRST_RELEASE], cwd=".."), check=True)
    subprocess.run(["go", "build", "-o", old, "./cmd/paddock"], cwd=source, check=True)
    new, w.binary = w.binary, str(old)
    c = w.cluster()
    t = c.tenant("acme", "CREATE TABLE t(a)", "INSERT INTO t VALUES (1)")
    c.sleep(t)
    c.stores[2].kill()
    t.do("INSERT INTO t VALUES (2)")
    c.sleep(t)
    time.sleep(2)
    for node in reversed(c.nodes):
        node.kill(signal.SIGTERM)
    for store in c.stores[: 1 if w.control else 2]:
        shutil.rmtree(store.folder)
    for node in c.nodes:
        node.argv[0] = new
        node.start()
    count = t.insist("SELECT count(*) FROM t")
    return not count.ok or count.results == [[(2,)]], f"after 2 rows were acknowledged, a count got {count}"
