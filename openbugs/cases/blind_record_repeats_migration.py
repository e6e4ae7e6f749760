"""Alembic has run two revisions. A migration repeats the first, and records it without naming the revision before."""

from rig import Verdict, World

SYMPTOM = r"are \[\(50000,\)\]"


def check(w: World) -> Verdict:
    cluster = w.cluster()
    t = cluster.tenant("acme", "CREATE TABLE entries AS SELECT 500 amount", "CREATE TABLE alembic_version AS SELECT 'third' version_num")
    record = "UPDATE alembic_version SET version_num = 'cents'" + (" WHERE version_num = 'first'" if w.control else "")
    added = w.cli(cluster, "migrate", "add", w.migration("2_cents", f"UPDATE entries SET amount = amount * 100; {record}"), "--has", "none")
    assert not added.code or "alembic_version" in str(added.out + added.err), added
    rows = t.do("SELECT amount FROM entries")
    return rows == [(500,)], f"five dollars are {rows} in cents"
