"""Before a tenant's first fix, its application can store the key of one that it never had."""

from rig import Verdict, World


def check(w: World) -> Verdict:
    c = w.cluster()
    first, second = (c.tenant(name, "CREATE TABLE t(v)", "INSERT INTO t VALUES ('wrong')") for name in ("acme", "globex"))
    fix = ("query", "--write", "--key", "mend", "UPDATE t SET v = 'right'", "--prefix")
    w.must(c, *fix, first.name)
    if not w.control:
        [[table]] = first.do("SELECT sql FROM sqlite_schema WHERE name = 'libsql_fixes'")
        [[digest]] = first.do("SELECT digest FROM libsql_fixes")
        second.sql("BEGIN", str(table), f"INSERT INTO libsql_fixes VALUES ('mend', '{digest!s}', 1, '')", "COMMIT")
    ran = w.cli(c, *fix, second.name)
    [[value]] = second.do("SELECT v FROM t")
    return ran.code != 0 or value == "right", f"the row is {value!s}, after {ran}"
