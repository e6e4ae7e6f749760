package websocket

import (
	"paddock/api"
	"paddock/internal/base/hrana"
	"paddock/internal/base/sqltext"
	"paddock/internal/base/txn"
)

// The writer refuses what a pipeline's own close would undo: see [txn.Setup]. Here that close is a message of its own, and may come later.

// vet says whether a request may be queued. One that is the stream's first, and may set something up, then waits for
// an echo: the writer must know whether a close follows, which would undo it.
func (st *stream) vet(m *hrana.Message) bool {
	st.onlyBegun, st.oneCall = false, false
	switch {
	case st.by != nil:
	case m.Type == hrana.BatchOn:
		st.oneCall = st.endsWithSetup(m)
	case m.Type == hrana.SequenceOn && st.misled:
		return false
	case m.Type == hrana.SequenceOn:
		st.echo = st.askEcho()
	case m.Type == hrana.ExecuteOn:
		kind := st.natureOf(m.Last[0]).kind
		if st.heedLoss(kind) {
			return false
		}
		if kind != sqltext.Query && kind != sqltext.Insert && kind != sqltext.Modify {
			// Clients store the application's SQL, but not their own BEGIN, whose transaction may rightly stay empty.
			st.echo, st.onlyBegun = st.askEcho(), txn.Opens(kind) && m.Last[0].HasID
		}
	}
	return true
}

// endsWithSetup says whether a batch is a stock client's batch(), whose last statement is a PRAGMA or makes something temporary.
// Its close would come only after the answer, so it gets one at once. A client that did mean to go on finds its stream expired.
func (s *socket) endsWithSetup(m *hrana.Message) bool {
	last := s.natureOf(m.Last[2])
	return (last.kind == sqltext.Pragma || last.temporary) && s.natureOf(m.Last[1]).kind == sqltext.Commit && s.natureOf(m.Last[0]).kind == sqltext.Rollback
}

// A nature is what a socket needs to know of a statement.
type nature struct {
	kind      sqltext.Kind
	temporary bool // it makes such a table, view or trigger
}

func natureOf(sql []byte) nature {
	kind := sqltext.Classify(sql)
	return nature{kind, kind == sqltext.Define && sqltext.CreatesTemp(sql)}
}

func (s *socket) natureOf(sql hrana.SQL) nature {
	if t := s.texts[sql.ID]; sql.HasID && t != nil {
		return t.nature
	}
	return natureOf(sql.Text)
}

var errMisled = api.Errorf("STREAM_EXPIRED", "a BEGIN was sent by itself, and its transaction has ended with its stream, so this statement "+
	"was not run. Send ROLLBACK, and use your client's transaction() or batch()")

// heedLoss takes a statement that is the first on its stream, and says whether that must fail.
//
// A gateway may answer a ping by itself, and so let a lone BEGIN succeed. But its close still arrives before anything that
// counts on it. From then on the socket treats lone statements as those of a lost transaction.
func (s *socket) heedLoss(kind sqltext.Kind) (fails bool) {
	s.misled = s.misled && kind != sqltext.Rollback
	return s.misled && kind != sqltext.Query
}
