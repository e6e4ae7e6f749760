"""An export that is read slowly stops its tenant's commits, and its neighbours'."""

import time

from rig import Verdict, World, background, fill, web


def check(w: World) -> Verdict:
    c, insert = w.cluster("--memory", "256MiB", "--cache-disk", "64MiB"), fill(200, "hex(randomblob(50)) || printf('%.3000c', 'x')")
    t = c.tenant("acme", "CREATE TABLE t(v)")
    for _ in range(40):  # 33 MB, which is more than the sockets hold
        t.do(insert)
    export = web.start(web.connect(c.workers[0].http), "GET", t.path + "/export", c.token)
    assert export.status == 200

    def download() -> None:
        while export.read(20_000):
            time.sleep(0 if w.control else 0.1)

    reader = background(download)
    if w.control:
        reader.result()
    for n in range(400):  # 330 MB
        if not (write := t.insist(insert, seconds=15)).good:
            return False, f"beside an export that is read at 200 kB/s, commit {n + 1} was refused for 15 s: {write}"
    return True, "all 400 commits were taken"
