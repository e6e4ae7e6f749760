package baton

import (
	"bytes"
	"fmt"
	"slices"

	"paddock/internal/base/sqlcall"
	"paddock/internal/worker/engine/sqlite"
)

const (
	maxStoredTexts = 256
	maxStoredBytes = 1 << 20
	maxBatonSQL    = 8 << 10 // a stream with more stored than this is held by the writer
)

// StoredSQL is the texts that a stream has given ids to.
type StoredSQL []storedText

type storedText struct {
	id   int32
	text []byte
	own  bool // text is in no request's memory
}

func (s StoredSQL) index(id int32) int {
	return slices.IndexFunc(s, func(t storedText) bool { return t.id == id })
}

// Size returns about the bytes that s takes in a baton.
func (s StoredSQL) Size() (n int) {
	for _, t := range s {
		n += 4 + len(t.text)
	}
	return n
}

// FitsBaton says whether a baton can carry it. If not, the writer must hold the stream.
func (s StoredSQL) FitsBaton() bool { return s.Size() <= maxBatonSQL }

// Add keeps a reference to sql's text.
func (s *StoredSQL) Add(sql sqlcall.SQL) *sqlcall.Error {
	switch {
	case s.index(sql.ID) >= 0:
		return sqlite.NewError("SQL_ID_IN_USE", fmt.Sprintf("SQL is already stored as %d; close it first", sql.ID))
	case len(*s) >= maxStoredTexts:
		return sqlite.NewError("SQL_STORE_TOO_MANY", fmt.Sprintf("a stream can store %d SQL texts; close some", maxStoredTexts))
	case s.Size()+len(sql.Text) > maxStoredBytes:
		return sqlite.NewError("SQL_STORE_TOO_LARGE", fmt.Sprintf("a stream can store %d bytes of SQL; close some", maxStoredBytes))
	}
	*s = append(*s, storedText{id: sql.ID, text: sql.Text})
	return nil
}

// Remove drops the text with that id, if there is one.
func (s *StoredSQL) Remove(id int32) {
	if i := s.index(id); i >= 0 {
		*s = slices.Delete(*s, i, i+1)
	}
}

// Resolve fills in the text that sql names, if there is one.
func (s StoredSQL) Resolve(sql *sqlcall.SQL) {
	if sql.HasID {
		if i := s.index(sql.ID); i >= 0 {
			sql.Text, sql.HasText = s[i].text, true
		}
	}
}

// Keep makes s a copy of from that outlives the request. Only the texts that are new to the stream are copied, since
// some clients store each statement of a transaction.
func (s *StoredSQL) Keep(from StoredSQL) {
	clear(*s)
	*s = append((*s)[:0], from...)
	for i := range *s {
		if t := &(*s)[i]; !t.own {
			t.text, t.own = bytes.Clone(t.text), true
		}
	}
}
