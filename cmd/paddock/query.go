package main

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"paddock/api"
	"paddock/client"
	"paddock/internal/base/lease"
	"paddock/internal/base/sqlscript"
	"paddock/internal/base/textfile"
)

// queryFlags are those of `paddock query`.
type queryFlags struct {
	api.Fix
	list, mode, into string
	args             []string
	write, force     bool
}

func init() {
	cmd := &cobra.Command{
		Use:   "query [SQL]",
		Short: "Run one query or fix on many tenants",
		Long: `Run one query on many tenants, and print each row behind its tenant's name. Cold tenants stay cold.
With --write, apply a script once to each of them, however often the command is run.

The SQL comes from the argument or from standard input. The command fails unless every tenant has answered.`,
		Example: `  paddock query --all "SELECT count(*) AS unpaid FROM invoices WHERE due < ?" --arg 2027-01-01
  paddock query --group eu --into totals.db "SELECT sum(amount) AS total FROM lines"
  paddock query --group books --at 2026-12 "SELECT sum(cents) FROM lines"
  paddock query --tenants affected.txt --write --key fix-17 --dry-run < fix-17.sql`,
	}
	var q queryFlags
	flags := cmd.Flags()
	flags.BoolVar(&q.All, "all", false, "choose every tenant, apart from branches")
	flags.StringVar(&q.Group, "group", "", "choose the tenants of this group, apart from branches")
	flags.StringVar(&q.Prefix, "prefix", "", "choose the tenants whose names start with this, apart from branches")
	flags.StringVar(&q.list, "tenants", "", "choose the tenants in this `file`, one on each line, or - for standard input")
	flags.StringArrayVar(&q.args, "arg", nil, "the next parameter's `value`: a number, NULL, x'HEX', or text, in single quotes if it looks like one of those")
	flags.StringVar(&q.AtTag, "at", "", "read the tenants as their group's `tag` of this name has them, those that were deleted since too")
	flags.BoolVar(&q.AnySchema, "any-schema", false, "accept tenants that lack a migration, and name them")
	flags.StringVar(&q.After, "after", "", "resume after this `place`, which an interrupted run printed")
	flags.StringVar(&q.mode, "mode", "", "print rows as table, csv (for a spreadsheet) or raw-csv (default table on a terminal, else CSV that fails at a text like a formula)")
	flags.StringVar(&q.into, "into", "", "collect the rows in this SQLite `file`; after an interruption, the same command resumes")
	flags.BoolVar(&q.force, "force", false, "replace that file if it exists")
	flags.BoolVar(&q.write, "write", false, "the SQL is a fix: a script that each tenant applies in one transaction")
	flags.StringVar(&q.Key, "key", "", "the fix's `name`, which each tenant keeps, so that it never applies the fix again")
	flags.BoolVar(&q.DryRun, "dry-run", false, "report what the fix would change, and change nothing")
	conn := addConnectFlags(cmd)
	root.AddCommand(conn.command(cmd, func(cmd *cobra.Command, c *client.Client, args []string) error {
		if err := q.check(conn.json); err != nil {
			return err
		}
		if err := q.read(cmd.InOrStdin(), args); err != nil {
			return err
		}
		return q.run(cmd, c, conn.json)
	}))
}

func countTrue(conditions ...bool) (n int) {
	for _, holds := range conditions {
		if holds {
			n++
		}
	}
	return n
}

func (q *queryFlags) check(json bool) error {
	switch {
	case countTrue(q.All, q.Group != "", q.Prefix != "", q.list != "") != 1:
		return errors.New("choose the tenants with exactly one of --all, --group, --prefix and --tenants")
	case countTrue(json, q.mode != "", q.into != "") > 1:
		return errors.New("give only one of --json, --mode and --into")
	case q.mode != "" && q.mode != "table" && q.mode != "csv" && q.mode != "raw-csv":
		return errors.New("--mode must be table, csv or raw-csv; for JSON, give --json")
	case q.write && q.AtTag != "":
		return errors.New("a tag never changes, so --write takes no --at")
	case q.write && q.Key == "":
		return errors.New("--write needs --key NAME, by which each tenant knows that it has had the fix")
	case !q.write && (q.Key != "" || q.DryRun):
		return errors.New("--key and --dry-run are for a fix: add --write")
	case q.into == "-":
		return errors.New("--into needs a file")
	case q.into != "":
		return checkExportTarget(q.into, q.force)
	}
	return nil
}

// read fills in the SQL, its arguments and the list of tenants.
func (q *queryFlags) read(stdin io.Reader, args []string) (err error) {
	switch {
	case len(args) == 1 && strings.HasSuffix(args[0], ".sql") && !strings.ContainsAny(args[0], " \n"):
		return fmt.Errorf("to run a file, use `paddock query ... < %s`", args[0])
	case len(args) == 1:
		q.SQL = args[0]
	case q.list == "-" || isTerminal(stdin):
		return errors.New("give the SQL as an argument, or on standard input")
	default:
		q.SQL, err = readText(stdin)
	}
	if err == nil {
		q.SQL, err = sqlscript.Clean(q.SQL)
	}
	for _, text := range q.args {
		q.Args = append(q.Args, parseArg(text))
	}
	if q.list != "" && err == nil {
		q.Tenants, err = readNames(q.list, stdin)
	}
	return err
}

// maxText is more than any script or list of tenants that a worker takes.
const maxText = 32 << 20

// readText reads UTF-8, or UTF-16 with a byte order mark.
func readText(r io.Reader) (string, error) {
	text, err := io.ReadAll(io.LimitReader(textfile.NewReader(r), maxText+1))
	if len(text) > maxText {
		return "", fmt.Errorf("the input is over %s", bytesText(maxText))
	}
	return string(text), err
}

func readNames(path string, from io.Reader) (names []string, _ error) {
	if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return nil, fmt.Errorf("--tenants takes a file with one name on each line: %w", err)
		}
		defer file.Close()
		from = file
	}
	text, err := readText(from)
	if err != nil {
		return nil, fmt.Errorf("--tenants: %w", err)
	}
	for i, line := range strings.Split(text, "\n") {
		if name := strings.TrimSpace(line); lease.ValidName(name) {
			names = append(names, name)
		} else if name != "" {
			return nil, fmt.Errorf("--tenants %s, line %d: %.80q can't be a tenant's name", path, i+1, name)
		}
	}
	if len(names) == 0 {
		return nil, fmt.Errorf("--tenants %s names no tenant", path)
	}
	return names, nil
}

var (
	plainNumber = regexp.MustCompile(`^-?(0|[1-9]\d*)(\.\d+)?$`)
	blobLiteral = regexp.MustCompile(`^[xX]'((?:[0-9a-fA-F]{2})*)'$`)
	textLiteral = regexp.MustCompile(`^'((?:[^']|'')*)'$`)
)

// parseArg reads an SQL literal, and takes anything else for text. So is a number that would lose digits, such as 007.
func parseArg(text string) any {
	if plainNumber.MatchString(text) {
		if n, err := strconv.ParseInt(text, 10, 64); err == nil {
			return n
		} else if f, err := strconv.ParseFloat(text, 64); err == nil && strings.Contains(text, ".") {
			return f
		}
	}
	if match := blobLiteral.FindStringSubmatch(text); match != nil {
		blob, _ := hex.DecodeString(match[1]) // the pattern has checked it
		return blob
	}
	if match := textLiteral.FindStringSubmatch(text); match != nil {
		return strings.ReplaceAll(match[1], "''", "'")
	}
	if text == "NULL" {
		return nil
	}
	return text
}
