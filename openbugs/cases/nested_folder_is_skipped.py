"""`migrate add` passes over Flyway's files that lie two folders down, and succeeds."""

from rig import Verdict, World


def check(w: World) -> Verdict:
    c = w.cluster()
    folder = w.path("migrations")
    files = {
        "V1__fees.sql": "CREATE TABLE fees(amount); INSERT INTO fees VALUES (5);",
        ("" if w.control else "releases/2027/") + "V2__cents.sql": "UPDATE fees SET amount = amount * 100;",
        "V3__late_fee.sql": "INSERT INTO fees VALUES (700);",
    }
    for name, sql in files.items():
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
        (folder / name).write_text(sql)
    added = w.cli(c, "migrate", "add", folder)
    if added.code:
        return "releases" in added.err, str(added)
    fees = c.tenant("acme").do("SELECT amount FROM fees ORDER BY rowid")
    return fees == [(500,), (700,)], f"add succeeded, and the fees are {fees}"
