"""If the day's first backup misses a tenant, nothing is pruned that day."""

from rig import S3, Verdict, World
from rig.backups import plant
from rig.s3 import refusal


def check(w: World) -> Verdict:
    s3 = S3()
    c, place = w.cluster(s3=s3), w.path("place")
    old = [plant(place, day, c) for day in range(1, 13)]
    for name in "acme", "globex":
        c.sleep(c.tenant(name, "CREATE TABLE t(x)"))
    s3.hook = lambda method, key, _: (
        refusal(404, "NoSuchKey") if not w.control and method == "GET" and key.startswith("files/acme/") else None
    )
    first = w.cli(c, "backup", "run", place)
    s3.hook = lambda *_: None
    for _ in range(2):
        w.must(c, "backup", "run", place)
    left = sum(file.exists() for file in old)
    return left <= 7, f"the day's first run exited {first.code}; {left} of 12 old snapshots are left, and 7 should be"
