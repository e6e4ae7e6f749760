"""Large writes that wait for the write turn keep out the large statement of the transaction that has it."""

import time

from rig import Stream, Verdict, World, background

SYMPTOM = r"because it was silent"


def check(w: World) -> Verdict:
    t = w.cluster().tenant("acme", "CREATE TABLE t(v)")
    large = f"INSERT INTO t VALUES ('{'x' * 3_000_000}')"
    holder = Stream(t)
    holder.do("BEGIN IMMEDIATE", "INSERT INTO t VALUES (1)")
    queued = [background(lambda: t.sql("INSERT INTO t VALUES (2)" if w.control else large)) for _ in range(10)]
    time.sleep(1.5)
    reply = holder.sql(large, "COMMIT")
    for write in queued:
        write.result()
    return reply.good, f"after {reply.seconds:.0f} s, the holder's statement got {reply}"
