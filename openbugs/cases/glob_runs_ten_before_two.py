"""One file without a number makes `migrate add` run the numbered ones in the shell's order."""

from rig import Verdict, World

FILES = {
    "V1__fees": "CREATE TABLE IF NOT EXISTS fees(name, amount); INSERT INTO fees VALUES ('monthly', 5);",
    "V2__cents": "UPDATE fees SET amount = amount * 100;",
    "V10__late_fee": "CREATE TABLE IF NOT EXISTS fees(name, amount); INSERT INTO fees VALUES ('late', 700);",
}


def check(w: World) -> Verdict:
    c = w.cluster()
    folder = w.path("migrations")
    folder.mkdir()
    for name, sql in (FILES | ({} if w.control else {"views": "CREATE VIEW total AS SELECT sum(amount) FROM fees;"})).items():
        (folder / f"{name}.sql").write_text(sql)
    added = w.cli(c, "migrate", "add", *sorted(folder.glob("*.sql")))
    if added.code:
        return "number" in added.err, str(added)
    fees = c.tenant("acme").do("SELECT * FROM fees ORDER BY amount")
    return fees == [("monthly", 500), ("late", 700)], f"add succeeded, and the fees are {fees}"
