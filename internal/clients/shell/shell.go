// Package shell runs SQL that a person types, or that comes from a file, on one tenant.
package shell

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strings"
	"time"

	"paddock/client"
	"paddock/internal/base/ctxtime"
	"paddock/internal/base/sqlscript"
	"paddock/internal/base/sqltext"
)

// One request carries at most this many statements, and about this many bytes of them.
const (
	maxStatements = 500
	maxBytes      = 256 << 10
)

const help = `End each SQL statement with a semicolon.
.tables             list the tables and views
.schema [TABLE]     show the CREATE statements
.dump [TABLE]       show SQL that makes the tables again, with their rows
.import FILE TABLE  add the rows of a CSV file, whose first line names the columns
.mode MODE          print results as table, list, csv, raw-csv or json
.quit               leave; so does Ctrl-D
Ctrl-C drops the statement that you are typing.
`

type statement = sqlscript.Statement

var errQuit = errors.New("quit")

// A Shell runs statements in one session, and prints their results.
type Shell struct {
	session  *client.Session
	out      *bufio.Writer
	notes    io.Writer // for what isn't a result
	mode     string
	printed  bool // a result
	dump     dump // what the shell has done in order to load one
	rewriter sqlscript.Rewriter
}

// New returns a shell that prints in the named mode: table, list, csv, raw-csv or json.
func New(session *client.Session, out, notes io.Writer, mode string) (*Shell, error) {
	s := &Shell{session: session, out: bufio.NewWriter(out), notes: notes}
	return s, s.setMode(mode)
}

func (s *Shell) setMode(mode string) error {
	if formats[mode] == nil {
		return fmt.Errorf("there is no mode %q: choose table, list, csv, raw-csv or json", mode)
	}
	s.mode = mode
	return nil
}

// Run runs a script, such as a dump by sqlite3, and stops at the first error. The script is UTF-8,
// or UTF-16 with a byte order mark, and its lines may end in CRLF.
func (s *Shell) Run(ctx context.Context, script io.Reader) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	statements, unreadable := make(chan statement, maxStatements), make(chan error, 1)
	go func() {
		defer close(statements)
		unreadable <- split(ctx, script, statements)
	}()
	first, err := s.beginDump(ctx, statements)
	if err == nil {
		err = s.runAll(ctx, s.rewriter.Rewrite(first...))
	}
	for err == nil {
		if group := gather(ctx, statements); len(group) > 0 {
			err = s.runAll(ctx, s.rewriter.Rewrite(group...))
		} else if err = ctx.Err(); err == nil {
			err = cmp.Or(<-unreadable, errQuit)
		}
	}
	if !errors.Is(err, errQuit) {
		return err
	}
	open, err := s.session.InTransaction(ctx)
	if open && !s.dump.wrapped {
		return errors.New("the input ended inside a transaction, which was rolled back: is its COMMIT missing?")
	}
	if err == nil && s.dump.loading() {
		return s.endDump(ctx)
	}
	return err
}

const signalLag = 200 * time.Millisecond

// split sends on the script's statements, and returns why it couldn't be read to its end.
func split(ctx context.Context, script io.Reader, statements chan<- statement) error {
	for next, err := range sqlscript.Read(script) {
		if err != nil {
			return err
		}
		// A signal that has ended the input's writer in mid-statement may reach us a moment after the input's end.
		if _, given := script.(*strings.Reader); !given && next.Unended && !ctxtime.Sleep(ctx, signalLag) {
			return ctx.Err()
		}
		select {
		case statements <- next:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// gather waits for one statement, and adds those that are already waiting behind it.
func gather(ctx context.Context, statements <-chan statement) (group []statement) {
	for size := 0; len(group) == 0 || len(statements) > 0 && len(group) < maxStatements && size < maxBytes; {
		select {
		case <-ctx.Done():
			return nil
		case next, ok := <-statements:
			if !ok {
				return group
			}
			group, size = append(group, next), size+len(next.Text)
		}
	}
	return group
}

// runAll runs statements until one fails, in as few requests as it can.
func (s *Shell) runAll(ctx context.Context, statements []statement) error {
	for len(statements) > 0 {
		done, err := s.runSome(ctx, statements)
		if flushErr := s.out.Flush(); flushErr != nil {
			return flushErr
		}
		if err != nil {
			return fmt.Errorf("line %d: %w", statements[done].Line, err)
		}
		statements = statements[done:]
	}
	return nil
}

// runSome runs one command, or the SQL up to the next one, and returns how many succeeded.
func (s *Shell) runSome(ctx context.Context, statements []statement) (done int, err error) {
	if statements[0].IsCommand() {
		if err = s.command(ctx, wordsOf(statements[0])); err == nil && s.dump.loading() {
			err = s.endDump(ctx)
		}
		if err != nil {
			return 0, err
		}
		return 1, nil
	}
	if s.dump.endsAt(statements[0]) {
		if s.dump.wrapped && statements[0].Unended {
			return 0, sqlscript.ErrUnended
		}
		return 0, s.endDump(ctx)
	}
	var batch []client.Statement
	for _, next := range statements {
		alone := !isLight(next.Text)
		if next.IsCommand() || s.dump.endsAt(next) || len(batch) > 0 && alone {
			break
		}
		if batch = append(batch, withBlobArguments(next.Text)); alone {
			break
		}
	}
	results, err := s.session.Run(ctx, batch...)
	s.dump.ended = !s.dump.wrapped && strings.EqualFold(statements[0].Text, "COMMIT;")
	for i, result := range results {
		if len(result.Columns) > 0 {
			if err := formats[s.mode](s.out, result, !s.printed); err != nil {
				return i, err
			}
			s.printed = true
		}
	}
	return len(results), err
}

// isLight says whether a statement only inserts the values that it spells out. Only those share a
// request, and so the tenant's limits on time and results.
func isLight(text string) bool {
	sql := []byte(text)
	if len(sql) > maxBytes || sqltext.Classify(sql) != sqltext.Insert {
		return false
	}
	for len(sql) > 0 {
		n, _ := sqltext.Piece(sql)
		if sqltext.Starts(sql[:n], "select") || sqltext.Starts(sql[:n], "returning") {
			return false
		}
		sql = sql[n:]
	}
	return true
}

// commandPart finds a comment, or else a word, which may have spaces within quotes.
var commandPart = regexp.MustCompile(`(--.*|/\*.*?\*/)|(?:"[^"]*"|'[^']*')+;?(?:\s|$)|\S+`)

// wordsOf returns a command's name and arguments.
func wordsOf(command statement) (words []string) {
	for _, part := range commandPart.FindAllStringSubmatch(command.Text, -1) {
		if part[1] == "" {
			words = append(words, strings.TrimSpace(part[0]))
		}
	}
	last := len(words) - 1
	if words[last] = strings.TrimSuffix(words[last], ";"); words[last] == "" {
		return words[:last]
	}
	return words
}

// reportsFailure says whether a command is an exit with another status than 0.
func reportsFailure(words []string) bool {
	return (words[0] == ".quit" || words[0] == ".exit") && len(words) > 1 && strings.Join(words[1:], " ") != "0"
}

func (s *Shell) command(ctx context.Context, words []string) error {
	const theirs = ` name NOT LIKE 'sqlite\_%' ESCAPE '\' `
	argument := strings.Join(words[1:], " ")
	if strings.Contains(argument, ";") || argument != "" && (words[0] == ".help" || words[0] == ".tables") {
		return fmt.Errorf("%s can't be followed by %.40q: put SQL on a line of its own", words[0], argument)
	}
	switch words[0] {
	case ".quit", ".exit":
		if reportsFailure(words) {
			return fmt.Errorf("%s %.40s reports a failure", words[0], argument)
		}
		return errQuit
	case ".help":
		_, err := s.out.WriteString(help)
		return err
	case ".mode":
		return s.setMode(argument)
	case ".dump":
		return s.writeDump(ctx, sqltext.Unquote(argument))
	case ".import":
		if s.dump.loading() { // its rows are no part of that, so they need foreign keys on
			if err := s.endDump(ctx); err != nil {
				return err
			}
		}
		return s.importCSV(ctx, argument)
	case ".tables":
		return s.list(ctx, "SELECT CAST(name AS BLOB) AS name FROM sqlite_schema WHERE type IN ('table', 'view') AND"+theirs+"ORDER BY name")
	case ".schema":
		if len(words) > 2 { // a name with spaces, or else SQL that would be dropped
			if err := s.session.QueryRow(ctx, "SELECT 1 FROM sqlite_schema WHERE tbl_name = ? COLLATE NOCASE", argument).Scan(new(int)); err != nil {
				return fmt.Errorf("look for the table %.40q: %w", argument, err)
			}
		}
		const ended = `sql || iif(instr(sql, '--'), char(10), '') || ';'` // it may end in a comment
		return s.list(ctx, "SELECT CAST("+ended+" AS BLOB) AS sql FROM sqlite_schema WHERE sql NOT NULL AND ? COLLATE NOCASE IN ('', tbl_name) AND"+theirs, argument)
	}
	return fmt.Errorf("there is no command %s: try .help", words[0])
}

// list prints a column of text that is selected as bytes, since an imported schema needn't be valid UTF-8.
func (s *Shell) list(ctx context.Context, sql string, args ...any) error {
	result, err := s.session.Query(ctx, sql, args...)
	if err != nil {
		return err
	}
	for _, row := range result.Rows {
		row.Values[0] = fmt.Sprintf("%s", row.Values[0])
	}
	if s.mode == "json" {
		return printJSON(s.out, result, false)
	}
	return formats["list"](s.out, result, false)
}
