package txn

import (
	"crypto/sha256"
	"maps"
	"slices"

	"paddock/internal/base/sqltext"
)

// maxSavepoints bounds the memory of a plan. A transaction that nests deeper is then taken to end only by COMMIT or ROLLBACK,
// until SQLite shows otherwise.
const maxSavepoints = 1 << 16

type nameSum = [sha256.Size]byte

// savepoints are those of a transaction that the first of them began, as hashes of their names.
type savepoints struct {
	stack   []nameSum
	counts  map[nameSum]int // so that a name that isn't there costs no search
	tooDeep bool
}

// follow takes a statement, and says whether any savepoint is left.
func (s *savepoints) follow(kind sqltext.Kind, sql []byte) bool {
	if s.tooDeep || kind != sqltext.Savepoint && kind != sqltext.Release && kind != sqltext.RollbackTo {
		return true
	}
	name := sha256.Sum256([]byte(sqltext.SavepointOf(sql)))
	if kind != sqltext.Savepoint {
		if s.counts[name] == 0 {
			return true // SQLite fails it
		}
		s.popThrough(name)
	}
	if kind != sqltext.Release {
		s.stack, s.tooDeep = append(s.stack, name), len(s.stack) == maxSavepoints
		s.counts[name]++
	}
	return len(s.stack) > 0
}

// popThrough drops the last savepoint of that name, and all that came after it.
func (s *savepoints) popThrough(name nameSum) {
	for {
		top := s.stack[len(s.stack)-1]
		s.stack = s.stack[:len(s.stack)-1]
		if s.counts[top]--; s.counts[top] == 0 {
			delete(s.counts, top)
		}
		if top == name {
			return
		}
	}
}

func (s *savepoints) clone() *savepoints {
	return &savepoints{slices.Clone(s.stack), maps.Clone(s.counts), s.tooDeep}
}
