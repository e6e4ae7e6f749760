"""A neighbour's arguments count against a tenant's memory_bytes, so its tiny statements fail."""

from rig import Verdict, World


def check(w: World) -> Verdict:
    c = w.cluster()
    for pair in range(4):  # with unlike tables, so that the pairs share no connection
        tables = [f"CREATE TABLE files{i}(id INTEGER PRIMARY KEY, n{pair})" for i in range(12)]
        neighbour, t = c.tenant(f"neighbour{pair}", *tables), c.tenant(f"t{pair}", *tables)
        c.limit(t, memory_bytes=4 << 20)
        for i in range(12):
            neighbour.do((f"INSERT INTO files{i} VALUES (NULL, ?)", [b"x" * (9 if w.control else 900_000)]))
            if error := t.sql(("INSERT INTO files0 VALUES (NULL, ?)", [i]), f"SELECT count(*) FROM files{i}").error:
                return "SQLITE_NOMEM" not in error, f"after a neighbour had stored {i + 1} files, a tiny statement got {error}"
    return True, "no statement failed"
