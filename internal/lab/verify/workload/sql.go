package workload

import (
	"encoding/base64"
	"fmt"
	"strconv"
	"strings"

	"paddock/internal/lab/verify/history"
)

// Appending a mark changes three tables, so a page from the wrong moment shows as a disagreement
// between them. The fillers are replaced in turn, which frees and reuses pages, and each can be
// recomputed from its mark.
//
// A slip appends a mark without showing its client the book, so concurrent transactions can all commit. The
// client is told the slip's rowid, random number and time, and writes them back as its signature.
var schema = `
CREATE TABLE IF NOT EXISTS book(owner TEXT PRIMARY KEY, length INTEGER NOT NULL, chain INTEGER NOT NULL);
CREATE TABLE IF NOT EXISTS marks(place INTEGER PRIMARY KEY, mark INTEGER NOT NULL, size INTEGER NOT NULL, chain INTEGER NOT NULL);
CREATE TABLE IF NOT EXISTS fillers(slot INTEGER PRIMARY KEY, mark INTEGER NOT NULL, size INTEGER NOT NULL, body TEXT NOT NULL);
CREATE INDEX IF NOT EXISTS marks_by_chain ON marks(chain);
CREATE TRIGGER IF NOT EXISTS append AFTER INSERT ON marks BEGIN
  UPDATE book SET length = length + 1, chain = new.chain;
  DELETE FROM fillers WHERE slot = new.place % 16;
  INSERT INTO fillers VALUES(new.place % 16, new.mark, new.size, ` + fillerOf("new") + `);
END;
CREATE TABLE IF NOT EXISTS slips(id INTEGER PRIMARY KEY, mark INTEGER NOT NULL, size INTEGER NOT NULL,
  luck TEXT DEFAULT (random() || strftime(' %f', 'now')), signed TEXT);
CREATE TRIGGER IF NOT EXISTS slip AFTER INSERT ON slips BEGIN
  INSERT INTO marks SELECT length + 1, new.mark, new.size, (chain * ` + chainFactor + ` + new.mark) % ` + chainModulus + ` FROM book;
END;`

var chainFactor, chainModulus = strconv.Itoa(history.ChainFactor), strconv.Itoa(history.ChainModulus)

// The sizes that most fillers stay below, and that those of several pages do.
const shortFiller, longFiller = 30, 3000

// fillerOf returns an expression for the filler of a row that has a mark and a size. One of several pages is noise, so that its
// log record is long in spite of compression. The others repeat the mark, which is quicker, and so a log has records of both forms.
func fillerOf(row string) string {
	return fmt.Sprintf(`CASE WHEN %[1]s.size BETWEEN %[2]d AND %[3]d THEN (
		WITH RECURSIVE noise(i, x) AS (SELECT 1, %[1]s.mark & 0xffffffff
			UNION ALL SELECT i + 1, (x * 1103515245 + 12345) & 0xffffffff FROM noise WHERE i < %[1]s.size)
		SELECT group_concat(printf('%%08x', x), '') FROM noise
	) ELSE replace(hex(zeroblob(%[1]s.size)), '00', printf('%%08x', %[1]s.mark)) END`, row, shortFiller, longFiller)
}

var (
	soundFiller = `body = ` + fillerOf("fillers")

	// Each of these answers with the columns of a history.Sight.
	readSQL = `SELECT owner, length, chain, length != (SELECT coalesce(max(place), 0) FROM marks) OR length > 0 AND NOT EXISTS(
		SELECT 1 FROM marks JOIN fillers USING(mark) WHERE place = length AND slot = length % 16 AND marks.chain = book.chain AND ` + soundFiller + `) FROM book`
	auditSQL = `SELECT owner, length, chain, min(length, 16) != (
		SELECT count(*) FROM marks JOIN fillers USING(mark) WHERE place > length - 16 AND slot = place % 16 AND ` + soundFiller + `) FROM book`
	thoroughSQL = `WITH audit(owner, length, chain, damaged) AS (` + auditSQL + `)
		SELECT owner, length, chain, damaged OR (SELECT integrity_check FROM pragma_integrity_check) != 'ok' FROM audit`

	// glanceSQL is readSQL in another shape, with which nearly all transactions only read.
	glanceSQL = readSQL + ` LIMIT 1`
)

const (
	slipSQL     = `INSERT INTO slips(mark, size) VALUES (?, ?) RETURNING id, luck`
	signSQL     = `UPDATE slips SET signed = ?2 || ' ' || ?3 WHERE id = ?1`
	misfiledSQL = `SELECT count(*) FROM slips WHERE signed IS NOT mark || ' ' || luck`

	marksSQL = `SELECT mark FROM marks WHERE place > ? ORDER BY place LIMIT 20000`
)

// appendSQL takes a mark, the filler's size, a number n and the mark's note. It fails if n divides the book's
// length. It answers with the columns of a history.Sight, and then the mark and the note.
var appendSQL = fmt.Sprintf(`INSERT INTO marks
	SELECT length + 1, ?1, iif(length %% ?3 = 0, NULL, ?2), (chain * %d + ?1) %% %d FROM book
	RETURNING (SELECT owner FROM book), place, chain, 0, mark, ?4`, history.ChainFactor, history.ChainModulus)

// noteOf returns a text or a blob that only this mark's request carries. It comes back in the answer, so a
// buffer that is used again too soon shows. Most are short, and a few have up to about 100 KB.
func noteOf(m history.Mark) value {
	word := fmt.Sprint(m, []string{" ", "\"é\\\n"}[m/history.MaxParts%2])
	h, most := history.Hash([]byte(word))>>16, uint64(8)
	if h%97 == 0 {
		most = 8000
	}
	note := strings.Repeat(word, int(1+h/97%most))
	if h%3 == 0 {
		return value{Type: "blob", Base64: base64.RawStdEncoding.EncodeToString([]byte(note))}
	}
	return value{Type: "text", Value: note}
}

// When an append fails.
const (
	neverFails     = 0 // x % 0 is NULL
	alwaysFails    = 1
	sometimesFails = 2 // so that running it again would often have another outcome
)

// The rest of this file is the part of Hrana that the clients speak.

type object = map[string]any

type value struct {
	Type   string `json:"type"`
	Value  string `json:"value,omitempty"`
	Base64 string `json:"base64,omitempty"`
}

func statement(sql string, args ...uint64) object {
	values := []value{}
	for _, a := range args {
		values = append(values, value{Type: "integer", Value: strconv.FormatUint(a, 10)})
	}
	return object{"sql": sql, "args": values, "want_rows": !strings.HasPrefix(sql, "BEGIN")} // as stock clients send their own BEGIN
}

func execute(stmt object) object { return object{"type": "execute", "stmt": stmt} }

var closeStream = object{"type": "close"}

func succeeded(step int) object { return object{"type": "ok", "step": step} }

// chain returns batch steps, each of which runs only if the one before it succeeded.
func chain(stmts ...object) []object {
	steps := make([]object, len(stmts))
	for i, stmt := range stmts {
		steps[i] = object{"stmt": stmt}
		if i > 0 {
			steps[i]["condition"] = succeeded(i - 1)
		}
	}
	return steps
}

// atomically returns the batch steps of a whole transaction, as @libsql/client sends them.
func atomically(stmts ...object) []object {
	steps := chain(append(append([]object{statement("BEGIN IMMEDIATE")}, stmts...), statement("COMMIT"))...)
	return append(steps, object{"stmt": statement("ROLLBACK"), "condition": object{"type": "not", "cond": succeeded(len(steps) - 1)}})
}

func batch(steps []object) object { return object{"type": "batch", "batch": object{"steps": steps}} }
