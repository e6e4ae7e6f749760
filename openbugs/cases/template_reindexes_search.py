"""A template rebuilds an FTS5 index from a table whose name ends in _content, so searches change."""

from rig import Verdict, World


def check(w: World) -> Verdict:
    c, table = w.cluster(), "pages" if w.control else "docs_content"
    file = w.database(f"""CREATE TABLE {table}(id INTEGER PRIMARY KEY, body); INSERT INTO {table} VALUES (1, 'draft'), (2, 'final');
        CREATE VIRTUAL TABLE docs USING fts5(body, content={table}, content_rowid=id); INSERT INTO docs(rowid, body) VALUES (2, 'final')""")
    w.must(c, "template", "create", "docs", file)
    w.must(c, "tenant", "create", "acme", "--template", "docs")
    found = c.as_admin("acme").do("SELECT rowid FROM docs('draft')")
    return not found, f"a search for a word that the file doesn't index finds {found}"
