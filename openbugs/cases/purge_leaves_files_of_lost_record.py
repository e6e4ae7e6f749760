"""A bucket loses the record of a deleted tenant, and the operator purges that name."""

import time

from rig import Verdict, World, until
from rig.bucket import Bucket

SYMPTOM = r"the purge left the files"


def check(w: World) -> Verdict:
    bucket = Bucket(lambda _: None)
    cluster = w.plan(bucket=bucket.url).start()
    cluster.tenant("gone", "CREATE TABLE t AS SELECT 7")
    w.must(cluster, "tenant", "delete", "gone")
    assert until(lambda: "gone" in w.must(cluster, "tenant", "deleted"), 30)
    time.sleep(12)  # for the janitor's visits to the tombstone and to the record
    files = {key for key in list(bucket.objects) if "/gone/" in key and "files" in key}
    [record] = [key for key in list(bucket.objects) if "heads/.deleted.gone." in key]
    assert files
    if not w.control:
        del bucket.objects[record]
    purge = w.cli(cluster, "tenant", "delete", "gone", "--purge", "--yes")
    erased = until(lambda: files.isdisjoint(list(bucket.objects)), 15)
    return bool(erased), f"the purge {'erased' if erased else 'left'} the files: {purge}"
