package engine

import (
	"fmt"

	"paddock/internal/base/sqlcall"
	"paddock/internal/base/sqltext"
	"paddock/internal/worker/engine/sqlite"
)

// A client writes a dump with plain SQL. This file answers the PRAGMAs with which it learns what no table has: see [sqltext.DialectPragma].

// answerDump says whether the PRAGMA is one of those. None has any effect.
func (x *executor) answerDump(sql []byte, rows sqlite.Rows) (answered bool, err error) {
	name, _ := sqltext.PragmaOf(sql)
	if _, rest := sqltext.Cut(sql); name != sqltext.DialectPragma && name != sqltext.ListPragma || sqltext.Classify(rest) != sqltext.Empty {
		return false, nil
	}
	own := x.conn.Dialect().Declaration()
	switch declared, declares := sqltext.DeclaredDialect(sql); {
	case declares && declared != own:
		return true, sqlite.NewError("SQLITE_MISMATCH", fmt.Sprintf("the dump's tenant computed floats otherwise (%.80s) than this one (%s), so amounts could change: "+
			"make a new tenant of it with `paddock tenant import NAME DUMP`. If that doesn't matter, remove this line", declared, own))
	case declares, x.req.Lister == nil:
		return false, nil
	case name == sqltext.DialectPragma:
		return true, giveTexts(rows, name, []string{own})
	}
	x.req.Stalled()
	statements, err := x.req.Lister.DumpList(x.ctx, x.pagesAt, x.lookUp)
	if err != nil {
		return true, err
	}
	return true, giveTexts(rows, name, statements)
}

func giveTexts(rows sqlite.Rows, column string, texts []string) error {
	const room = 1 << 10
	columns, _ := sqlcall.EncodeColumns([]sqlcall.Column{{Name: column}}, room) // which fits
	rows.Begin(columns)
	for _, text := range texts {
		if err := rows.Row([]sqlcall.Value{{Type: sqlcall.Text, Bytes: []byte(text)}}); err != nil {
			return err
		}
	}
	return nil
}
