package shell

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"paddock/client"
	"paddock/internal/base/sqltext"
)

// writeDump prints SQL that makes one table again, or all of them, as they are at one commit. Its form is sqlite3's.
func (s *Shell) writeDump(ctx context.Context, table string) error {
	return s.asOne(ctx, "BEGIN TRANSACTION READONLY", func() error {
		// A virtual table's content is in its shadow tables, whose names begin with its own.
		objects, err := s.session.Query(ctx, `SELECT o.type, o.name, o.sql, o.rootpage = 0, coalesce(t.wr, 0), o.tbl_name
			FROM main.sqlite_schema o LEFT JOIN pragma_table_list t ON t.schema = 'main' AND t.name = o.name AND o.type = 'table'
			WHERE o.sql NOT NULL AND o.name NOT LIKE 'sqlite\_%' ESCAPE '\' AND (?1 COLLATE NOCASE IN ('', o.tbl_name) OR
				t.type = 'shadow' AND rtrim(o.name, replace(o.name, '_', '')) = ?1 || '_' COLLATE NOCASE)
			ORDER BY o.type <> 'table', o.rowid`, table)
		if err != nil {
			return err
		} else if len(objects.Rows) == 0 && table != "" {
			return fmt.Errorf("there is no table %.40q", table)
		}
		declarations, ownList, err := s.declarations(ctx, table)
		if err != nil {
			return err
		}
		if ownList {
			objects.Rows = slices.DeleteFunc(objects.Rows, func(o client.Row) bool { return sqltext.Fold(text(o.Values[5])) == sqltext.MigrationsTable })
		}
		fmt.Fprintf(s.out, "%s\n%s;\n%s", sqliteOpening, sqltext.DumpBegin, declarations)
		if err := s.dumpObjects(ctx, objects.Rows, table); err != nil {
			fmt.Fprintln(s.out, "ROLLBACK; -- due to errors")
			return err
		}
		_, err = fmt.Fprintln(s.out, "COMMIT;")
		return err
	})
}

// declarations returns the lines that say what an export would of the tenant's dialect and migrations, and whether those make the list of migrations.
func (s *Shell) declarations(ctx context.Context, only string) (lines string, ownList bool, _ error) {
	var dialect string
	err := s.session.QueryRow(ctx, "PRAGMA "+sqltext.DialectPragma).Scan(&dialect)
	if errors.Is(err, client.ErrNoRows) {
		return "", false, errors.New("the tenant's writer runs an earlier release, which can't tell a dump how it rounds or which migrations it has: use `paddock tenant export`")
	}
	lines = fmt.Sprintf("PRAGMA %s=%s;\n", sqltext.DialectPragma, sqltext.QuoteText(dialect))
	if err != nil || only != "" && sqltext.Fold(only) != sqltext.MigrationsTable {
		return lines, false, err
	}
	list, err := s.session.Query(ctx, "PRAGMA "+sqltext.ListPragma)
	for _, statement := range list.Rows {
		lines += text(statement.Values[0]) + "\n"
	}
	return lines, len(list.Rows) > 0, err
}

func (s *Shell) dumpObjects(ctx context.Context, objects []client.Row, only string) error {
	declared := false
	for _, object := range objects {
		var kind, name, sql string
		var virtual, withoutRowID bool
		if err := object.Scan(&kind, &name, &sql, &virtual, &withoutRowID, new(string)); err != nil {
			return err
		}
		if kind == "table" && virtual {
			if !declared {
				fmt.Fprintln(s.out, "PRAGMA writable_schema=ON;")
			}
			declared = true
			fmt.Fprintf(s.out, "INSERT INTO sqlite_schema(type,name,tbl_name,rootpage,sql)VALUES('table',%s,%[1]s,0,%s);\n", sqltext.QuoteText(name), sqltext.QuoteText(sql))
			continue
		}
		fmt.Fprintln(s.out, withSemicolon(sql))
		if kind == "table" {
			if err := s.dumpTable(ctx, name, sql, withoutRowID); err != nil {
				return fmt.Errorf("the table %.40q: %w", name, err)
			}
		}
	}
	err := s.dumpCounters(ctx, only)
	if declared {
		fmt.Fprintln(s.out, "PRAGMA writable_schema=OFF;")
	}
	return err
}

// withSemicolon ends a definition, which may itself end in an open comment.
func withSemicolon(sql string) string {
	for _, end := range []string{";", "\n;"} {
		if _, rest := sqltext.Cut([]byte(sql + end + "x")); string(rest) == "x" {
			return sql + end
		}
	}
	return sql + "*/;"
}

// dumpTable keeps rowids that are no column, since a full-text index may refer to those.
func (s *Shell) dumpTable(ctx context.Context, table, definition string, withoutRowID bool) error {
	columns, err := s.session.Query(ctx, `SELECT name, hidden, pk AND NOT EXISTS (SELECT 1 FROM pragma_index_list(?1, 'main') WHERE origin = 'pk')
		FROM pragma_table_xinfo(?1, 'main')`, table)
	if err != nil {
		return err
	}
	var stored []string
	rowIDs := []string{"rowid", "_rowid_", "oid"}
	expressions := sqltext.Generators([]byte(definition))
	for i, column := range columns.Rows {
		var name string
		var generated int
		var isRowID bool
		if err := column.Scan(&name, &generated, &isRowID); err != nil {
			return err
		}
		rowIDs = slices.DeleteFunc(rowIDs, func(alias string) bool { return withoutRowID || isRowID || strings.EqualFold(alias, name) })
		const plain, computedAndStored = 0, 3
		switch generated {
		case plain:
			stored = append(stored, sqltext.QuoteName(name))
		case computedAndStored:
			if err := s.checkGenerated(ctx, table, name, expressions[i]); err != nil {
				return err
			}
		}
	}
	target := sqltext.QuoteName(table)
	list := strings.Join(append(rowIDs[:min(len(rowIDs), 1)], stored...), ",")
	query := "SELECT " + list + " FROM main." + target
	if len(rowIDs) > 0 {
		target += "(" + list + ")"
	}
	return s.dumpRows(ctx, target, query)
}

// checkGenerated refuses a stored column that a load would compute otherwise, as when another SQLite wrote its rows. No INSERT can give it a value.
func (s *Shell) checkGenerated(ctx context.Context, table, column, expression string) error {
	var differing int64
	// A comparison converts as a column does, except that a REAL one stores a large integer as the nearest float.
	const differs = "%[2]s COLLATE BINARY IS NOT +%[3]s AND NOT (typeof(%[2]s) = 'real' AND %[2]s IS CAST(%[3]s AS REAL))"
	err := s.session.QueryRow(ctx, fmt.Sprintf("SELECT count(*) FROM main.%[1]s NOT INDEXED WHERE "+differs,
		sqltext.QuoteName(table), sqltext.QuoteName(column), expression)).Scan(&differing)
	if err != nil {
		return fmt.Errorf("can't tell whether loading would change its generated column %.40q, so use `paddock tenant export`: %w", column, err)
	} else if differing > 0 {
		return fmt.Errorf("loading would change its generated column %.40q in %d rows, which were rounded or computed otherwise: use `paddock tenant export`", column, differing)
	}
	return nil
}

// dumpCounters replaces those of AUTOINCREMENT, which the rows have raised only as far as their own keys.
func (s *Shell) dumpCounters(ctx context.Context, only string) error {
	var some bool
	if err := s.session.QueryRow(ctx, "SELECT count(*) FROM main.sqlite_schema WHERE name = 'sqlite_sequence'").Scan(&some); err != nil || !some {
		return err
	}
	counters, err := s.session.Query(ctx, "SELECT name, seq FROM main.sqlite_sequence WHERE ? COLLATE NOCASE IN ('', name)", only)
	for _, counter := range counters.Rows {
		name := literal(counter.Values[0])
		fmt.Fprintf(s.out, "DELETE FROM sqlite_sequence WHERE name=%s;\nINSERT INTO sqlite_sequence VALUES(%[1]s,%s);\n", name, literal(counter.Values[1]))
	}
	return err
}

func (s *Shell) dumpRows(ctx context.Context, target, query string) error {
	rows, err := s.session.Cursor(ctx, query)
	if err != nil {
		return err
	}
	defer rows.Close()
	for rows.Next() {
		if _, err := fmt.Fprintf(s.out, "INSERT INTO %s VALUES(%s);\n", target, strings.Join(cells(rows.Row().Values, literal), ",")); err != nil {
			return err
		}
	}
	return rows.Err()
}

// literal writes text with a CR in hexadecimal, since readers of scripts take that for part of a line's end.
func literal(v any) string {
	switch v := v.(type) {
	case nil:
		return "NULL"
	case string:
		if strings.ContainsAny(v, "\r\x00") {
			return fmt.Sprintf("CAST(x'%X' AS TEXT)", v)
		}
		return sqltext.QuoteText(v)
	case float64:
		if math.IsInf(v, 0) {
			return infinity(v)
		}
	}
	return text(v)
}
