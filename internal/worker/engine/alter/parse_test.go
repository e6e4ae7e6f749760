package alter

import "testing"

func TestRedefine(t *testing.T) {
	const create = "CREATE TABLE \"a(b\" (id INTEGER PRIMARY KEY ASC ON CONFLICT FAIL NOT NULL, /* , */ [n,1] DECIMAL(9, 2) CHECK (1 IN (1, 2)) -- why\n, \"q\"\"\", UNIQUE (id))"
	for change, want := range map[string]string{
		"`N,1` TO `n,1` text DEFAULT ',' -- new": "CREATE TABLE \"a(b\" (id INTEGER PRIMARY KEY ASC ON CONFLICT FAIL NOT NULL, /* , */ `n,1` text DEFAULT ',' -- why\n, \"q\"\"\", UNIQUE (id))",
		"id TO id int;":                          "CREATE TABLE \"a(b\" (id int PRIMARY KEY ASC ON CONFLICT FAIL, /* , */ [n,1] DECIMAL(9, 2) CHECK (1 IN (1, 2)) -- why\n, \"q\"\"\", UNIQUE (id))",
		`'q"' TO 'q"' blob`:                      "CREATE TABLE \"a(b\" (id INTEGER PRIMARY KEY ASC ON CONFLICT FAIL NOT NULL, /* , */ [n,1] DECIMAL(9, 2) CHECK (1 IN (1, 2)) -- why\n, 'q\"' blob, UNIQUE (id))",
		`"unique" TO "unique"`:                   "",
	} {
		s, ok := Parse([]byte(`alter table main."a(b" alter column ` + change))
		if got, _ := s.redefine(create); !ok || s.table != "a(b" || got != want {
			t.Errorf("%s gave %+v, %q", change, s, got)
		}
	}
}

func TestParseLeavesAllElseToSQLite(t *testing.T) {
	for _, sql := range []string{
		"ALTER TABLE t ADD COLUMN a", "ALTER TABLE t ALTER COLUMN a SET NOT NULL", "ALTER TABLE t ALTER COLUMN a TO", "ALTER TABLE",
		"ALTER TABLE t ALTER COLUMN a TO a, b", "ALTER TABLE t ALTER COLUMN a TO a) --", "ALTER TABLE t ALTER COLUMN a TO a CHECK (",
		"ALTER TABLE t ALTER COLUMN a TO a; SELECT 1", "ALTER TABLE t ALTER COLUMN a TO CHECK (a)", "ALTER TABLE t ALTER COLUMN a TO ,",
	} {
		if s, ok := Parse([]byte(sql)); ok {
			t.Errorf("%s gave %+v", sql, s)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add("ALTER TABLE `t` ALTER COLUMN \"a\" TO \"a\" text NOT NULL DEFAULT 'x';", "CREATE TABLE t(a INTEGER PRIMARY KEY, b, CHECK (a > b))")
	f.Fuzz(func(t *testing.T, sql, create string) {
		s, ok := Parse([]byte(sql))
		if !ok {
			return
		}
		if whole, balanced := item(lex(s.definition)); !balanced || span(s.definition, whole) != s.definition {
			t.Fatalf("%q is more than one column", s.definition)
		}
		s.redefine(create)
	})
}
