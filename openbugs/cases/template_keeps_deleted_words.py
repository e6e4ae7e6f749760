"""A template keeps the words of deleted rows in FTS4 and external-content FTS5 indexes."""

from rig import Verdict, World

WORD = "quixoticmerger"
ROWS = f"VALUES (1, 'welcome aboard'), (2, '{WORD}')"
OWN = f"CREATE VIRTUAL TABLE words USING {{}}(body); INSERT INTO words(rowid, body) {ROWS}; DELETE FROM words WHERE rowid = 2;"
EXTERNAL = f"""CREATE TABLE notes(id INTEGER PRIMARY KEY, body); INSERT INTO notes {ROWS};
    CREATE VIRTUAL TABLE words USING fts5(body, content=notes, content_rowid=id);
    INSERT INTO words(words) VALUES ('rebuild'); DELETE FROM notes WHERE id = 2;"""


def check(w: World) -> Verdict:
    c, kept = w.cluster(), []
    for name, script in ({"fts5": OWN.format("fts5")} if w.control else {"fts4": OWN.format("fts4"), "external": EXTERNAL}).items():
        file = w.database(script)
        assert WORD.encode() in file.read_bytes()
        if w.cli(c, "template", "create", name, file).code == 0:  # a refusal is right too
            w.must(c, "tenant", "create", name, "--template", name)
            if WORD.encode() in c.call("GET", f"/v1/tenants/{name}/export").body:
                kept.append(name)
    return not kept, f"the deleted word is in the tenants of these templates: {kept}"
