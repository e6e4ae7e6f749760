package shell

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"

	"paddock/client"
	"paddock/internal/base/sqltext"
)

var importArguments = regexp.MustCompile(`^("[^"]+"|'[^']+'|\S+) ("[^"]+"|'[^']+'|\S+)$`)

// importCSV adds all of a file's rows to a table, or none.
func (s *Shell) importCSV(ctx context.Context, arguments string) error {
	match := importArguments.FindStringSubmatch(arguments)
	if match == nil {
		return errors.New("write .import FILE TABLE, with quotes around a name that has spaces. The file is CSV, and its first line names the columns")
	}
	path, table := sqltext.Unquote(match[1]), sqltext.Unquote(match[2])
	if table == match[2] && strings.Contains(table, ".") {
		return fmt.Errorf("give the table's name without a database's. If it does have a dot, put %.40s in quotes", table)
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	rows := newCSVReader(file)
	return s.asOne(ctx, "BEGIN IMMEDIATE", func() error {
		insert, width, err := s.prepareImport(ctx, rows, table)
		if err == nil {
			err = s.insertAll(ctx, rows, insert, width)
		}
		if err != nil {
			return fmt.Errorf("nothing was imported, because of line %d of %s: %w", rows.line, path, err)
		}
		return nil
	})
}

// asOne does some work in a transaction of its own, or under a savepoint in the one that is open.
func (s *Shell) asOne(ctx context.Context, begin string, work func() error) error {
	commit, rollback := "COMMIT", "ROLLBACK"
	open, err := s.session.InTransaction(ctx)
	if open {
		begin, commit, rollback = "SAVEPOINT shell_command", "RELEASE shell_command", "ROLLBACK TO shell_command; RELEASE shell_command"
	}
	if err == nil {
		_, err = s.session.Exec(ctx, begin)
	}
	if err != nil {
		return err
	}
	if err = work(); err == nil {
		_, err = s.session.Exec(ctx, commit)
	}
	if err != nil {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 15*time.Second)
		defer cancel()
		_ = s.session.Script(ctx, rollback) // if this fails, the transaction can't commit
	}
	return err
}

// prepareImport reads the names of the columns, and makes the table if there is none.
func (s *Shell) prepareImport(ctx context.Context, rows *csvReader, table string) (insert string, width int, _ error) {
	header, err := rows.record()
	switch {
	case errors.Is(err, io.EOF):
		return "", 0, errors.New("the file is empty")
	case err != nil:
		return "", 0, err
	case slices.Contains(header, nil):
		return "", 0, errors.New("the first line must name each column")
	case rows.otherSeparator, len(header) == 1 && strings.ContainsAny(text(header[0]), ";\t"):
		return "", 0, errors.New("the fields seem to have semicolons or tabs between them: save the file with commas, and put any name that has a semicolon or a tab in quotes")
	}
	names := cells(header, func(name any) string { return sqltext.QuoteName(text(name)) })
	if folded := cells(names, sqltext.Fold); len(slices.Compact(slices.Sorted(slices.Values(folded)))) < len(names) {
		return "", 0, errors.New("two columns have the same name")
	}
	table = sqltext.QuoteName(table)
	var exists bool
	err = s.session.QueryRow(ctx, "SELECT count(*) > 0 FROM pragma_table_info(?)", sqltext.Unquote(table)).Scan(&exists)
	if err == nil && !exists {
		fmt.Fprintf(s.notes, "There is no table %s, so this makes one.\n", printable(table))
		_, err = s.session.Exec(ctx, "CREATE TABLE "+table+"("+strings.Join(names, " TEXT, ")+" TEXT)")
	}
	return "INSERT INTO " + table + "(" + strings.Join(names, ", ") + ") VALUES (?" + strings.Repeat(", ?", len(names)-1) + ")", len(names), err
}

// insertAll leaves the line of the record that has failed in rows. It skips blank lines, unless those are rows with one NULL.
func (s *Shell) insertAll(ctx context.Context, rows *csvReader, insert string, width int) error {
	for ended := false; !ended; {
		var batch []client.Statement
		var lines []int
		for size := 0; !ended && len(batch) < maxStatements && size < maxBytes; {
			fields, err := rows.record()
			switch {
			case errors.Is(err, io.EOF):
				ended = true
			case err == nil && len(fields) == width:
				batch, lines = append(batch, client.SQL(insert, fields...)), append(lines, rows.line)
				size += len(insert) + len(fmt.Sprint(fields...))
			case err != nil || len(fields) > 1 || fields[0] != nil:
				return cmp.Or(err, fmt.Errorf("it has %d fields, and the first line has %d", len(fields), width))
			}
		}
		if len(batch) == 0 {
			break
		}
		if done, err := s.session.Run(ctx, batch...); err != nil {
			rows.line = lines[min(len(done), len(lines)-1)]
			return err
		}
	}
	return nil
}
