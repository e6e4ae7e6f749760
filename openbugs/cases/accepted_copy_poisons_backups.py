"""After an old copy of storage is accepted, files' names are used again, and a backup takes its earlier files for the new ones."""

import shutil
import signal
import time

from rig import Verdict, World
from rig.system import sh

ROWS = "INSERT INTO t WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < %d) SELECT hex(randomblob(500)) FROM n"


def check(w: World) -> Verdict:
    c, place = w.cluster(), w.path("place")
    place.mkdir()
    t = c.tenant("acme", "CREATE TABLE t(a)", "CREATE TABLE u(a)")
    c.sleep(t)
    for node in c.workers + c.stores:
        node.kill(signal.SIGTERM)
    for store in c.stores:
        sh(f"cp -a --sparse=always {store.folder} {store.folder}.copy")
    for node in c.stores + c.workers:
        node.start()
    c.await_well()
    t.do(ROWS % 600)
    c.sleep(t)
    if not w.control:
        w.must(c, "backup", "run", place)

    # The manual's steps for going on with an old copy.
    for node in c.workers + c.stores:
        node.kill(signal.SIGTERM)
    for store in c.stores:
        shutil.rmtree(store.folder)
        store.folder.with_suffix(".copy").rename(store.folder)
    for worker in c.workers:
        (worker.folder / "cluster/mark").unlink()
    for node in c.stores + c.workers:
        node.start()
    c.await_well()
    w.must(c, "accept-loss", "--all")

    t.do(ROWS % 500)
    c.sleep(t)
    first = w.cli(c, "backup", "run", place)
    w.must(c, "retention", "1s", "--yes")  # in place of a week's wait
    for _ in range(4):
        time.sleep(2)
        t.do("INSERT INTO u VALUES (1)")
        c.sleep(t)
    later, checked = w.cli(c, "backup", "run", place), w.cli(None, "backup", "check", place)
    exported = w.cli(None, "backup", "export", place, "acme", w.path("export"))
    codes = [ran.code for ran in (first, later, checked, exported)]
    return not any(codes), f"the next run: {first}; a later one: {later}; its check: {checked}; its export: {exported}"
