"""One bit flips in the record of a deleted tenant in a bucket, and the operator purges that name."""

from rig import Verdict, World, until
from rig.bucket import Bucket

SYMPTOM = r"the purge left the files.*storage doesn't answer"


def check(w: World) -> Verdict:
    bucket = Bucket(lambda _: None)
    cluster = w.plan(bucket=bucket.url).start()
    cluster.tenant("gone", "CREATE TABLE t AS SELECT 7")
    w.must(cluster, "tenant", "delete", "gone")
    assert until(lambda: "gone" in w.must(cluster, "tenant", "deleted"), 30)
    [key] = [key for key in list(bucket.objects) if "heads/.deleted.gone." in key]

    def spoil() -> bool:
        """Returns whether the last damage has lasted, since the janitor may still write the record."""
        if "gone" not in w.must(cluster, "tenant", "deleted"):
            return True
        data = bytearray(bucket.objects[key])
        data[len(data) // 2] ^= 1
        bucket.objects[key] = bytes(data)
        return False

    assert w.control or until(spoil, 30, 1)
    purge = w.cli(cluster, "tenant", "delete", "gone", "--purge", "--tags", ".unreadable", "--yes")
    erased = until(lambda: not any("/gone/" in key and "files" in key for key in list(bucket.objects)), 15)
    return bool(erased), f"the purge {'erased' if erased else 'left'} the files: {purge}"
