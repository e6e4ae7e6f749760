"""goose's statements for a file with NO TRANSACTION are sent to a tenant that has taken that file from Paddock."""

from rig import Verdict, World

SYMPTOM = r"are \[\(50000,\)\]"
CENTS = "UPDATE entries SET amount = amount * 100"
LIST = "CREATE TABLE goose_db_version(id INTEGER PRIMARY KEY, version_id, is_applied)"
RECORD = "INSERT INTO goose_db_version(version_id, is_applied) VALUES (1, 1)"


def check(w: World) -> Verdict:
    cluster = w.cluster()
    t = cluster.tenant("acme", "CREATE TABLE entries AS SELECT 5 amount", LIST)
    w.must(cluster, "migrate", "add", w.migration("1_cents", f"-- +goose NO TRANSACTION\n-- +goose Up\n{CENTS};"), "--has", "none")
    t.insist("SELECT version_id, is_applied FROM goose_db_version")
    t.insist(*(("BEGIN", CENTS, RECORD) if w.control else (CENTS, RECORD)))
    rows = t.do("SELECT amount FROM entries")
    return rows == [(500,)], f"five dollars are {rows} in cents"
