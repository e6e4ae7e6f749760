"""SQLite 3.55.0 answers each of these queries wrongly. Its control asks the same in another way."""

from rig import Verdict, World

SCHEMA = [
    "CREATE TABLE t(n TEXT, list AS (json_array(n)))",
    "CREATE INDEX by_list ON t(list)",
    "INSERT INTO t VALUES (1)",
    "CREATE TABLE stock(id)",
    "CREATE TABLE price(id)",
    "INSERT INTO price VALUES (2)",
    "CREATE VIEW v AS SELECT CAST(n AS REAL) x FROM t",
    "CREATE TRIGGER put INSTEAD OF INSERT ON v BEGIN SELECT 1; END",
]

# Each should give 1. The control has the second text in place of the first.
QUERIES = [
    ("SELECT json_type(json_array(list), '$[0]') = 'array' FROM t INDEXED BY by_list WHERE list > ''", "array(list)", "array(json(list))"),
    ("SELECT count(*) FROM (SELECT n x FROM t) WHERE EXISTS (SELECT 1 FROM (SELECT x y) WHERE y = 1)", "y = 1", "y = '1'"),
    (
        "SELECT count(*) FROM price p JOIN (stock JOIN t RIGHT JOIN price USING (id)) USING (id)",
        "USING (id)) USING (id)",
        "USING (id)) ON p.id = price.id",
    ),
    ("INSERT INTO v VALUES (3) RETURNING x / 2 = 1.5", "(3)", "(3.0)"),
    ("SELECT sum(column1) OVER a = 1 FROM (VALUES (1), (2)) WINDOW a AS (b), b AS (ORDER BY column1) LIMIT 1", "OVER a", "OVER b"),
]


def check(w: World) -> Verdict:
    t = w.cluster().tenant("acme", *SCHEMA)
    asked = [sql.replace(old, new) if w.control else sql for sql, old, new in QUERIES]
    wrong = [sql for sql in asked if t.do(sql) != [(1,)]]
    return not wrong, f"{len(wrong)} of {len(asked)} answers were wrong: {wrong}"
