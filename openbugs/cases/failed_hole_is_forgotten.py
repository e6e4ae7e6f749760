"""A store forgets a hole that it failed to punch, so purged bytes stay on its disk."""

import os
import subprocess
import time

from rig import Verdict, World, fill, until


def check(w: World) -> Verdict:
    c, secret, trace = w.cluster(), os.urandom(64), w.path("trace")
    c.sleep(c.tenant("other", "CREATE TABLE t(x)", fill(10, "randomblob(1000)")))
    t, store = c.tenant("acme", "CREATE TABLE t(x)", ("INSERT INTO t VALUES (?)", [secret + os.urandom(900)])), c.stores[0]
    c.sleep(t)

    def holds() -> bool:
        return any(secret in pack.read_bytes() for pack in store.folder.glob("packs/*"))

    assert until(holds, 20, 1)
    fault = [] if w.control else ["-e", "inject=fallocate:error=ENOSPC"]
    strace = subprocess.Popen(
        ["strace", "-f", "-o", str(trace), "-e", "trace=fallocate", *fault, "-p", str(store.process.pid)], stderr=subprocess.PIPE
    )
    assert strace.stderr and b"attached" in strace.stderr.readline()
    c.must("POST", t.path + "/purge")
    assert until(lambda: "PUNCH_HOLE" in trace.read_text(), 60), "the store punched no hole"
    time.sleep(1)
    strace.terminate()  # from here on the disk is sound
    strace.wait()
    if not store.running:  # it may exit on such an error
        store.start()
    gone = until(lambda: not holds(), 65, 2)
    return gone, f"a minute after its disk was sound again, the purged row is {'gone from' if gone else 'still in'} the store's packs"
