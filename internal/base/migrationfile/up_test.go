package migrationfile

import (
	"strings"
	"testing"

	"paddock/internal/base/sqltext"
)

// statements returns what SQLite would run, without comments, in single spaces.
func statements(sql string) string {
	var words []string
	for rest := []byte(sql); len(rest) > 0; {
		n, blank := sqltext.Piece(rest)
		if !blank {
			words = append(words, string(rest[:n]))
		}
		rest = rest[n:]
	}
	return strings.Join(words, " ")
}

// In each file, A and B apply the change and Z undoes it.
var halves = map[string]string{
	"plain":       "-- cents, not dollars\nA;\n/* then */ B;\n",
	"goose":       "-- +goose NO TRANSACTION\n-- +goose Up\n-- +goose StatementBegin\nA;\n-- +goose StatementEnd\nB;\n\n-- +goose Down\nZ;\n",
	"goose, lax":  "--+goose up\nA; B; --  +GOOSE DOWN\nZ; it's",
	"sql-migrate": "-- +migrate Up notransaction\nA;\nB;\n-- +migrate Down\nZ;",
	"pasted":      "-- +goose\u00a0Up\nA; B;\n--\u00a0+goose\u00a0Down\nZ;",
	"dbmate":      "-- migrate:up transaction:false\nA;\n-- migrate:down transaction:false\nZ;\n-- migrate:up\nB;\n-- migrate:down\nZ;\n",
	"down first":  "-- migrate:down\nZ;\n-- migrate:up\nA; B;\n",
	"Drizzle":     "A;--> statement-breakpoint\nB;",
	"Prisma":      "/*\n  Warnings:\n\n  - You are about to drop the column `it's`.\n\n*/\n-- DropTable\nA;\n\n-- RedefineTables\nB;\n",
	"Atlas":       "-- atlas:txtar\n\n-- migration.sql --\nA;\nB;\n\n-- down.sql --\nZ;\n",
	"words":       "----------\n-- Up\n----------\nA; B;\n----------\n-- Down\n----------\nZ;\n",
	"headings":    "-- === UP MIGRATION ===\nA; B;\n-- === DOWN MIGRATION ===\nZ;\n",
	"tern":        "A; B;\n---- create above / drop below ----\nZ;\n",
	"MyBatis":     "-- // add cents\nA; B;\n-- //@UNDO\nZ;\n",
	"Play":        "-- !Ups\nA; B;\n-- !Downs\nZ;\n",
	"Play, ruled": "-- --- !Ups\nA; B;\n-- --- !Downs\nZ;\n",
	"Liquibase":   "--liquibase formatted sql\n--changeset ann:1\nA; B;\n--rollback Z;\n",
	"votes":       "-- +goose Up\n-- up\nA; B;\n-- +goose Down\n-- up\nZ;\n-- down\nZ;\n",
	"a note":      "A; -- down\nB;\n-- Rollback:\n-- Z;\n",
	"prose":       "-- migrate: up to date with the app\nA;\n-- round down\nB;",
}

func TestUpKeepsTheHalfThatApplies(t *testing.T) {
	for tool, file := range halves {
		clean, err := Up(file)
		if err != nil || statements(clean) != "A ; B ;" {
			t.Errorf("%s: got %q, %v", tool, clean, err)
		}
		for _, end := range []string{"\r\n", "\r"} {
			if got, err := Up("\uFEFF" + strings.ReplaceAll(file, "\n", end)); got != clean || err != nil {
				t.Errorf("%s with %q: got %q, %v", tool, end, got, err)
			}
		}
	}
}

func TestUpLeavesDataAlone(t *testing.T) {
	for file, want := range map[string]string{
		"A '\r', '\r\n';":                 "A '\r', '\r\n';",
		"A '\r';\r\nB 'x\r\ny';":          "A '\r';\nB 'x\ny';",
		"A '\n-- +goose Down\n'; B;":      "A '\n-- +goose Down\n'; B;",
		"-- one\rA;\n-- two\r\nB 'x\ry';": "-- one\nA;\n-- two\nB 'x\ry';",
		"-- it's\r\nA;\nB 'x\r\ny';\n":    "-- it's\nA;\nB 'x\r\ny';\n",
		"-- it's\rA;\nB 'x\r\ny';\n":      "-- it's\nA;\nB 'x\r\ny';\n",
		"A;\rB 'x\ry', '\r\n';":           "A;\nB 'x\ny', '\r\n';",
	} {
		if got, err := Up(file); got != want || err != nil {
			t.Errorf("%q gave %q, %v", file, got, err)
		}
	}
}

func TestUpRefusesWhatIsUnclear(t *testing.T) {
	for file, want := range map[string]string{
		"A;\n-- Down\nZ;":                                      `line 3: the SQL after "-- Down"`,
		"-- Up\nA;\n-- ROLLBACK:\nZ;":                          "line 4: the SQL after",
		"-- +goose Up\n-- up\nA;\n-- down\nB;\n-- +goose Down": `the SQL after "-- down"`,
		"-- Up\nA;\n-- down 10%\nB;":                           "the SQL after",
		"-- Up\nA;\n-- up\nA;\n-- down\nB;":                    "the SQL after",
		"-- up\nA;--> statement-breakpoint\n-- down\nB;":       "the SQL after",
		"-- migrate:up\nA;\n-- migrate: down to cents\nB;":     "the SQL after",
		"-- Up\nA;\n-- Down\n-- up\nZ;":                        "follows a bare Down",
		"-- Up\nA;\n-- down\nB;\n-- Down\nZ;":                  "follows a bare Down",
		"-- up\nA;\n-- down\nB;\n-- //@UNDO\nZ;":               "another kind",
		"-- +goose Up\nA;\n-- migrate:down\nB;":                "another kind",
		"A;\n-- migrate:down\nB;":                              "no matching up mark",
		"-- +goose Up\nA;\n-- +goose Down is below\nB;":        "nearly a mark",
		"-- Up\nA;\n-- Down (rollback)\nZ;":                    "the SQL after",
		"-- Up\nA;\n-- Downgrade\nZ;":                          "the SQL after",
		"-- Up\nA; -- Down\nZ;":                                "the SQL after",
		"/* Up */\nA;\n/* Down */\nZ;":                         "the SQL after",
		"-- +goose Up\nA;\n-- goose Down\nZ;":                  "the SQL after",
		"-- migrate:up\nA;\n-- migrate : down\nZ;":             "the SQL after",
		"A;\n-- +goose Up\nB;":                                 "line 2: there is SQL before",
		"ADD due\u00a0INTEGER;":                                "non-breaking",
		"-- +goose Down\nZ;":                                   "only the half that undoes",
		"A;\n/* why\nB;":                                       "line 2: / opens a comment",
		"A 'it;\n-- migrate:down\nZ;":                          "line 1: ' opens",
		"-- +goose Up\n-- +goose ENVSUB ON\nA;":                "isn't supported",
		"-- !Ups\nA 'net;; 30 days';":                          "Play may replace",
		"A '${owner}';\n-- //@UNDO\nZ;":                        "MyBatis may replace",
		"A '{{.owner}}';\n-- create above / drop below":        "tern may replace",
		"-- atlas:checkpoint\nA;":                              "isn't supported",
		"-- atlas:txtar\n-- checks.sql --\nA;":                 "isn't supported",
		"--changeset ann:1 context:test\nA;":                   "isn't supported",
		"\xff\xfeA\x00;\x00":                                   "UTF-8",
		"INSERT INTO t VALUES ('caf\xe9');":                    "UTF-8",
	} {
		if got, err := Up(file); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gave %q, %v; want %q", file, got, err, want)
		}
	}
}

func FuzzUp(f *testing.F) {
	for _, file := range halves {
		f.Add(file)
		f.Add(strings.ReplaceAll(file, "\n", "\r"))
	}
	f.Fuzz(func(t *testing.T, file string) {
		sql, err := Up(file)
		if err != nil {
			return
		}
		for rest := []byte(sql); len(rest) > 0; {
			n, _ := sqltext.Piece(rest)
			piece := string(rest[:n])
			if m, _ := markerOf(piece, false); strings.HasPrefix(piece, "--") && (strings.Contains(piece, "\r") || m == down || m == soleDown) {
				t.Fatalf("%q kept the comment %q", file, piece)
			}
			rest = rest[n:]
		}
		// The command sends its result to a worker, which reads it again.
		if again, err := Up(sql); err == nil && statements(again) != statements(sql) {
			t.Fatalf("%q gave %q, and then %q", file, sql, again)
		}
	})
}

func TestPlaysEscapesMeanNothingInAComment(t *testing.T) {
	const file = "-- !Ups\n-- write ;; for ${semicolon}\nA; /* ;; */"
	if got, err := Up(file); err != nil || got != file {
		t.Errorf("got %q, %v", got, err)
	}
}

func TestAToolsCommentInPlaceOfAStepIsRefused(t *testing.T) {
	for sql, line := range map[string]string{
		"BEGIN;\n--\n-- Raw Python operation\n--\n-- THIS OPERATION CANNOT BE WRITTEN AS SQL\nCOMMIT;":                                   "line 5:",
		"ALTER TABLE t ADD n;\n-- MIGRATION NOW PERFORMS OPERATION THAT CANNOT BE WRITTEN AS SQL:\n-- Raw Python operation\n":            "line 2:",
		"/*\n SQLite does not support \"x\" out of the box, we do not generate\n automatic migration for that, so it has to be done\n*/": "line 1:",
		"-- If you want to run this migration please uncomment this code before executing migrations\n/* CREATE TABLE t(n); */":          "line 1:",
		"INSERT INTO notes VALUES ('-- THIS OPERATION CANNOT BE WRITTEN AS SQL')":                                                        "",
		"--\n-- Change Meta options on entry\n--\n-- (no-op)\n":                                                                          "",
	} {
		if err := CheckWhole(sql); (err == nil) != (line == "") || err != nil && !strings.HasPrefix(err.Error(), line) {
			t.Errorf("%q: got %v", sql, err)
		}
	}
}
