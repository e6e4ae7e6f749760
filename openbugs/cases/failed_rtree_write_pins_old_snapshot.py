"""After a failed write to an R*Tree, a stream outside any transaction reads old data."""

from rig import Stream, Verdict, World, failed


def check(w: World) -> Verdict:
    places = "TABLE places(id INTEGER PRIMARY KEY, x0, x1)" if w.control else "VIRTUAL TABLE places USING rtree(id, x0, x1)"
    t = w.cluster().tenant("acme", "CREATE " + places, "INSERT INTO places VALUES (1, 1, 2)", "CREATE TABLE counter AS SELECT 0 AS n")
    s = Stream(t)
    # More stored SQL than a baton carries keeps the stream on one connection.
    assert s.send(*[{"type": "store_sql", "sql_id": i, "sql": "SELECT 1 -- " + "x" * 500} for i in range(20)]).good
    assert failed(s.last("INSERT INTO places VALUES (5, 1, 2), (1, 3, 4)"))
    t.do("UPDATE counter SET n = 1")
    read, write = s.last("SELECT n FROM counter"), s.last("UPDATE counter SET n = n + 1")
    return read == [(1,)] and not failed(write), f"after another stream had stored 1, a read gave {read}, and a write {write}"
