package engine

import (
	"context"
	"slices"

	"paddock/internal/base/lease"
	"paddock/internal/base/migrationfile"
	"paddock/internal/base/sqlcall"
	"paddock/internal/base/sqltext"
	"paddock/internal/worker/engine/sqlite"
)

// A Lister knows which migrations a tenant's content has. query reads that content as the request's session sees it.
type Lister interface {
	// DumpList answers [sqltext.ListPragma] for the content at a txid. It may block.
	DumpList(ctx context.Context, txid lease.TXID, query func(sql string) ([][]any, error)) ([]string, error)
	// JudgeTool may refuse a write to the table in which another tool lists its migrations.
	JudgeTool(query func(sql string) ([][]any, error)) error
}

// lookUp runs a query that is no part of the request's answer.
func (x *executor) lookUp(sql string) ([][]any, error) {
	var found sqlite.Table
	_, err := x.conn.Execute(&sqlcall.Step{SQL: sqlcall.SQL{Text: []byte(sql), HasText: true}}, &found)
	return found, err
}

func writesToolsList(sql []byte) bool {
	table := sqltext.WrittenTable(sql)
	return slices.ContainsFunc(migrationfile.Tools, func(tool migrationfile.Tool) bool { return sqltext.IsName(table, tool.Table) })
}

func (x *executor) judgeTool(kind sqltext.Kind, sql []byte) error {
	if !changesRows(kind) || x.req.Lister == nil || !writesToolsList(sql) {
		return nil
	}
	return x.req.Lister.JudgeTool(x.lookUp)
}
