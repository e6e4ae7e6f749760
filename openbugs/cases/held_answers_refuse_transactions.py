"""Large answers that are kept for a resend take the memory for open transactions, though none is open."""

from rig import CLOSE, Stream, Verdict, World

TENANTS, KEPT_BY_EACH = 40, 8


def check(w: World) -> Verdict:
    c = w.cluster()
    bystander = c.tenant("bystander", "CREATE TABLE t(n)")
    size = 1 if w.control else 450_000
    for i in range(TENANTS):
        t = c.tenant(f"t{i}", "CREATE TABLE t(n UNIQUE)", "INSERT INTO t VALUES (1)")
        for _ in range(KEPT_BY_EACH):
            stream = Stream(t)
            if not stream.sql("BEGIN CONCURRENT", "SELECT n FROM t").good:
                continue
            if "SQLITE_CONSTRAINT" not in str(stream.last(f"SELECT zeroblob({size})", "INSERT OR ROLLBACK INTO t VALUES (1)")):
                stream.send(CLOSE)  # so that no transaction stays open
    errors = [Stream(bystander).sql("BEGIN CONCURRENT", "SELECT n FROM t").error for _ in range(4)]
    refused = [error for error in errors if error]
    assert all("OVERLOADED" in error for error in refused), refused
    return not refused, f"with no other transaction open, {len(refused)} of another tenant's 4 were refused: {refused[:1]}"
