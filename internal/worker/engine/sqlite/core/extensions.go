package core

import (
	"github.com/ncruces/go-sqlite3-wasm/v6/rtree"

	"paddock/internal/worker/engine/sqlite/core/fts5"
)

// AddVirtualTables registers FTS5 and R*Tree, which are libraries that link to the machine.
func (c *Conn) AddVirtualTables() error {
	m := &c.m
	text := fts5.New(m.link(fts5.DylinkInfo()))
	text.X__wasm_apply_data_relocs()
	if err := m.check(text.Xsqlite3_extension_init(m.db, 0, 0)); err != nil {
		return err
	}
	boxes := rtree.New(m.link(rtree.DylinkInfo()))
	boxes.X__wasm_apply_data_relocs()
	return m.check(boxes.Xsqlite3_extension_init(m.db, 0, 0))
}

// link makes room for a library's data and function pointers.
func (m *machine) link(dataSize, dataAlignment, tableSize, _ int64) *linkage {
	l := &linkage{machine: m, dataAt: m.Xmemalign(int32(dataAlignment), int32(dataSize)), tableAt: int32(len(m.table))}
	if l.dataAt == 0 {
		panic(ErrNoMemory)
	}
	clear(m.bytes(l.dataAt, int32(dataSize)))
	m.table = append(m.table, make([]any, tableSize)...)
	return l
}

// A linkage is what a library imports.
type linkage struct {
	*machine
	callbacks
	dataAt, tableAt int32
}

// callbacks are for tokenizers and functions written in Go, of which there are none.
type callbacks interface {
	Xgo_destroy(int32)
	Xgo_fts5_create(_, _, _, _ int32) int32
	Xgo_fts5_function(_, _, _, _, _ int32)
	Xgo_fts5_token(_, _, _, _, _, _ int32) int32
	Xgo_fts5_tokenize(_, _, _, _, _, _, _, _ int32) int32
}

//revive:disable:var-naming The libraries choose these names.

func (l *linkage) X__indirect_function_table() *[]any { return &l.table }
func (l *linkage) X__stack_pointer() *int32           { return &l.stackPointer }
func (l *linkage) X__memory_base() *int32             { return &l.dataAt }
func (l *linkage) X__table_base() *int32              { return &l.tableAt }
func (l *linkage) Xmemory() fts5.Memory               { return l }
func (l *linkage) Slice() *[]byte                     { return &l.memory }
func (l *linkage) Grow(pages, _ int64) int64          { return l.grow(pages) }

func (l *linkage) Xsqlite3_prepare_v2(db, sql, size, stmt, tail int32) int32 {
	return l.unnest(l.nest().Xsqlite3_prepare_v2(db, sql, size, stmt, tail))
}

func (l *linkage) Xsqlite3_prepare_v3(db, sql, size, flags, stmt, tail int32) int32 {
	return l.unnest(l.nest().Xsqlite3_prepare_v3(db, sql, size, flags, stmt, tail))
}

func (l *linkage) Xsqlite3_step(stmt int32) int32 { return l.unnest(l.nest().Xsqlite3_step(stmt)) }

func (l *linkage) Xsqlite3_exec(db, sql, callback, arg, message int32) int32 {
	return l.unnest(l.nest().Xsqlite3_exec(db, sql, callback, arg, message))
}

//revive:enable:var-naming

func (m *machine) nest() *machine {
	m.nested++
	return m
}

func (m *machine) unnest(code int32) int32 {
	m.nested--
	return code
}
