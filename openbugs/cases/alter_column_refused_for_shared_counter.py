"""ALTER COLUMN is refused for another table's index, since both tables' triggers update one counter. In the control they update two."""

from rig import Verdict, World

SYMPTOM = r"would change the text of values in invoices\.ref.* full-text index s "


def check(w: World) -> Verdict:
    t = w.cluster().tenant(
        "acme",
        "CREATE VIRTUAL TABLE s USING fts5(name, content = '')",
        "CREATE TABLE customers(id INTEGER PRIMARY KEY, name)",
        "CREATE TABLE invoices(id INTEGER PRIMARY KEY, ref TEXT)",
        "CREATE TABLE stats(writes, last)",
        "CREATE TABLE other(writes, last)",
        "CREATE TRIGGER ci AFTER INSERT ON customers BEGIN "
        "INSERT INTO s(rowid, name) VALUES (new.id, new.name); UPDATE stats SET writes = writes + 1; END",
        "CREATE TRIGGER ii AFTER INSERT ON invoices BEGIN "
        f"UPDATE {'other' if w.control else 'stats'} SET writes = writes + 1, last = new.ref; END",
        "INSERT INTO customers VALUES (1, 'Bob')",
        "INSERT INTO invoices VALUES (1, '0042')",
    )
    error = t.sql("ALTER TABLE invoices ALTER COLUMN ref TO ref INTEGER").error
    return not error, f"ALTER COLUMN gave {error or 'no error'}"
