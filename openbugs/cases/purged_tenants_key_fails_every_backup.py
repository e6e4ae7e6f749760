"""The only encrypted tenant is purged, and the backup has no place for keys."""

import secrets

from rig import Verdict, World

SYMPTOM = r"the backup failed.*the cluster has a key of trial"


def check(w: World) -> Verdict:
    cluster = w.cluster()
    for name in ("acme", "trial"):
        cluster.tenant(name, "CREATE TABLE t AS SELECT 7")
    if not w.control:
        master = w.path("master")
        master.touch(0o600)
        master.write_text(secrets.token_hex(32))
        w.must(cluster, "tenant", "key", "set", "trial", f"file://{master}")
    w.must(cluster, "tenant", "delete", "trial", "--purge", "--yes")
    place = w.path("place")
    place.mkdir()
    run = w.cli(cluster, "backup", "run", place)
    return run.code == 0, f"the backup {'failed' if run.code else 'succeeded'}: {run}"
