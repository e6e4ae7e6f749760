"""A migration whose date has a further number behind a dash runs after those of all later dates."""

from rig import Verdict, World


def check(w: World) -> Verdict:
    c = w.cluster()
    files = {
        "2025-10-01-090000_fees": "CREATE TABLE fees(amount); INSERT INTO fees VALUES (5);",
        f"2025-10-02-090000{'' if w.control else '-0000'}_cents": "UPDATE fees SET amount = amount * 100;",
        "2025-10-03-090000_late_fee": "INSERT INTO fees VALUES (700);",
    }
    folder = w.path("migrations")
    for name, sql in files.items():
        (folder / name).mkdir(parents=True)
        (folder / name / "up.sql").write_text(sql)
    added = w.cli(c, "migrate", "add", folder)
    if added.code:
        return True, f"the folder was refused: {added}"
    amounts = c.tenant("acme").do("SELECT amount FROM fees")
    return amounts == [(500,), (700,)], f"the fees of 500 and 700 cents are {amounts}"
