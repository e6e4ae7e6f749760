"""One worker's wrong clock misdates commits, so a restore to a time gives wrong data."""

import time

from rig import S3, Verdict, World
from rig.s3 import stamp


def check(w: World) -> Verdict:
    c = w.plan(workers=2, s3=S3()).start()  # three machines, with the coordinator
    t, (wrong, other) = c.tenant("acme", "CREATE TABLE t AS SELECT 'first' AS x"), c.workers
    c.sleep(t)
    c.kill(wrong, other)
    # After a power cut one worker is back first, with its clock an hour ahead. One other machine answers it.
    wrong.set_faults(clock_skew=0 if w.control else 3600)
    assert wrong.starts()
    t.insist("UPDATE t SET x = 'second'")
    wrong.set_faults()
    assert other.starts()
    time.sleep(6)
    t.do("UPDATE t SET x = 'third'")
    time.sleep(2)
    at = stamp(time.time())
    time.sleep(2)
    t.do("UPDATE t SET x = 'mistake'")
    restore = c.call("POST", t.path + "/restore", {"at_time": at})
    if restore.status // 100 == 4:
        return True, f"the restore was refused: {restore}"
    assert restore.ok, restore
    got = t.do("SELECT x FROM t")
    return got == [("third",)], f"a restore to 2 s after 'third' was acknowledged, with every clock right again, gave {got}"
