package hrana

import (
	"bytes"
	"io"
	"net/http"
	"slices"
	"strings"

	"paddock/api"
	"paddock/internal/base/sqlcall"
	"paddock/internal/base/sqltext"
	"paddock/internal/base/txn"
)

// A Mark is the first byte of a baton that belongs to a transaction. The baton's signature doesn't
// cover it, so whoever refuses a request can read and change it without any secret.
type Mark byte

// The marks. None is a letter of URL-safe base64.
const (
	Unmarked   Mark = 0
	Open       Mark = '+' // the client takes the stream to be in a transaction
	Aborted    Mark = '!' // and has been told that the transaction is lost
	RolledBack Mark = '~' // and has since sent ROLLBACK, which no writer has seen
)

// CutMark splits a baton into its mark and its signed part.
func CutMark(baton []byte) (Mark, []byte) {
	if len(baton) > 0 {
		switch mark := Mark(baton[0]); mark {
		case Open, Aborted, RolledBack:
			return mark, baton[1:]
		}
	}
	return Unmarked, baton
}

// Signs may follow the mark, once a request has been answered in the writer's place. If that changed the stored SQL, the
// stream's ids may mean other texts than its client does, so it ends with the transaction.
const (
	spoilt = "*" // it did
	unread = "?" // nobody knows
)

// Turnless is the sign with which a writer says that nobody waits for the transaction, since it lacks the write turn.
// Outside a transaction, the baton of a stream that the writer holds begins with it.
const Turnless = "."

// Lent follows that. It says that a standby has borrowed the transaction, or may, and so should get its next request.
const Lent = "@"

// Awaited is the last sign. It says that other writers queue for the transaction's write turn.
const Awaited = "^"

// IsAwaited says whether the answer to a pipeline, as its worker has made it, ends with a baton that has that sign.
func IsAwaited(answer []byte) bool {
	return bytes.HasPrefix(bytes.TrimPrefix(openBaton(answer), []byte(Lent)), []byte(Awaited))
}

// openBaton returns the baton that ends such an answer, without its mark, or nil unless that mark is [Open].
func openBaton(answer []byte) []byte {
	rest, held := bytes.CutSuffix(answer, []byte(`","base_url":null}`))
	if !held {
		return nil
	}
	if mark, rest := CutMark(rest[bytes.LastIndexByte(rest, '"')+1:]); mark == Open {
		return rest
	}
	return nil
}

// CutSpoilt takes what [CutMark] has left, and says whether a request that no writer saw has changed the stored SQL, or may have.
func CutSpoilt(rest []byte) (signed []byte, has, mayHave bool) {
	signed = bytes.TrimLeft(rest, spoilt+unread+Turnless+Lent+Awaited)
	signs := rest[:len(rest)-len(signed)]
	return signed, bytes.Contains(signs, []byte(spoilt)), bytes.Contains(signs, []byte(unread))
}

// HeadBytes is as much of a body as [Abort] needs to find any baton that comes first in it.
const HeadBytes = 16 << 10

// maxSkippedBytes is more than JavaScript can put into one string.
const maxSkippedBytes = 2 << 30

// A Refusal is why a request has no answer from its tenant.
type Refusal struct {
	Code, Message string
	MaybeApplied  bool // by this send of the request, or an earlier one
	// RollBack, if set, asks the writer to roll back the transaction of a baton, and says whether it has.
	RollBack func(baton []byte) bool
}

// loss returns what the statements of the refused request get. Only the writer can say that a transaction was rolled back:
// until it hears, the refused baton still works.
func (why *Refusal) loss(baton []byte) *sqlcall.Error {
	cause := why.Code + ": " + why.Message
	if mark, _ := CutMark(baton); mark == Open && why.RollBack != nil && why.RollBack(baton) {
		return sqlcall.NewError("STREAM_EXPIRED", "the transaction was rolled back, since this request"+refusedWith+cause)
	}
	advice := "send ROLLBACK"
	if code := api.Code(why.Code); code == api.Overloaded || code.Status() >= http.StatusInternalServerError { // any other would meet the next run too
		advice += ", then run it again"
	}
	return sqlcall.NewError("STREAM_EXPIRED", "the transaction can't go on: "+advice+". This request"+refusedWith+cause)
}

const refusedWith = " was refused with "

// LostToRefusal says whether the message of a lost transaction blames a refusal with one of those codes.
func LostToRefusal(message string, codes ...api.Code) bool {
	return slices.ContainsFunc(codes, func(code api.Code) bool { return strings.Contains(message, refusedWith+string(code)+": ") })
}

var errDropped = sqlcall.NewError("STREAM_EXPIRED", "the client dropped its transaction's baton, after a timeout or a broken connection, so this "+
	"statement was not run. Send ROLLBACK. If it was the answer to a COMMIT that was lost, read the data to find out whether that applied")

// Abort returns the 200 answer to send in place of a refusal, if the request is inside a transaction.
// One stock client forgets its baton after any other status, and so commits the transaction's later
// statements one by one. The answer's baton makes them fail instead, until ROLLBACK.
//
// body is the request, or its beginning if rest isn't nil. Abort then reads and drops the rest, since
// a client that is cut off while it sends never sees the answer.
//
// There is no such answer if the request ends the transaction and may have been applied: its
// sender needs the status, to know that it should ask again.
func Abort(body []byte, rest io.Reader, cursor bool, why Refusal) (answer []byte, ok bool) {
	sent := leadingBaton(body)
	mark, signed := CutMark(sent)
	if mark != Open && mark != Aborted {
		return nil, false
	}
	a := standIn{state: txn.Lost(), refused: sqlcall.NewError(why.Code, why.Message)}
	_, dropped := Dropped(sent)
	if dropped {
		a.lost, why.MaybeApplied = errDropped, false
	}
	settle := func() {
		if a.lost == nil {
			a.lost = why.loss(sent)
		}
	}
	a.answer.Reset(nil, cursor)
	var parsed Body
	if rest == nil && parsed.Outline(body, cursor) == nil {
		resolveStored(parsed.Requests)
		intent := intentOf(parsed.Requests)
		if a.severs = intent.severs; why.MaybeApplied && intent.mayCommit {
			if !intent.staysOpen {
				return nil, false
			}
			a.doubt(why)
		}
		settle()
		a.requests(parsed.Requests)
		if a.overflows() {
			a.state, a.closed = txn.Lost(), false
			a.answer.Reset(nil, cursor)
			a.unread(min(len(parsed.Requests), maxUnreadRequests))
		}
	} else {
		if why.MaybeApplied {
			a.doubt(why)
		}
		settle()
		a.unread(countRequests(body, rest))
	}
	switch {
	case a.closed && !a.severs, dropped && !a.state.Inside():
		return a.answer.Finish(nil), true
	case dropped:
		return a.answer.Finish(sent), true
	}
	baton := []byte{byte(Aborted)}
	if !a.state.Inside() {
		baton[0] = byte(RolledBack)
		signed, _ = CutName(signed)
	}
	switch _, has, mayHave := CutSpoilt(signed); {
	case a.spoils && !has:
		baton = append(baton, spoilt...)
	case a.guesses && !mayHave:
		baton = append(baton, unread...)
	}
	return a.answer.Finish(append(baton, signed...)), true
}

// An intent is what requests that arrive inside a transaction mean to do with it.
type intent struct {
	mayCommit bool
	staysOpen bool // afterwards, as far as their text shows: a RELEASE usually ends no transaction
	severs    bool
}

func intentOf(requests []sqlcall.Request) intent {
	var planner sqlcall.Planner
	var plan txn.Plan
	open, unknown := txn.Open(), false
	plan.Start(&open, false)
	for i := 0; i < len(requests) && !plan.Closes(); i++ {
		req := &requests[i]
		planner.Add(&plan, i, req, nil)
		unknown = unknown || req.Type == sqlcall.Sequence && !req.SQL.HasText || slices.ContainsFunc(req.Steps, func(s sqlcall.Step) bool { return !s.SQL.HasText })
	}
	// Only the writer has the text of stored SQL, and the clients that store any stop at a status.
	return intent{mayCommit: unknown || plan.Commits || plan.Outlasts, staysOpen: !unknown && plan.Open(), severs: plan.Severs()}
}

// resolveStored fills in the SQL that the requests store themselves.
func resolveStored(requests []sqlcall.Request) {
	stored := map[int32]sqlcall.SQL{}
	resolve := func(sql *sqlcall.SQL) {
		if known, ok := stored[sql.ID]; ok && !sql.HasText {
			*sql = known
		}
	}
	for i := range requests {
		switch req := &requests[i]; req.Type {
		case sqlcall.StoreSQL:
			stored[req.SQL.ID] = req.SQL
		case sqlcall.CloseSQL:
			delete(stored, req.SQL.ID)
		case sqlcall.Execute, sqlcall.Batch:
			for j := range req.Steps {
				resolve(&req.Steps[j].SQL)
			}
		}
	}
}

// DescribeRollback answers a describe if it is for the ROLLBACK of a lost transaction, and says whether it was.
// Some clients run no statement until they have had it described.
func (a *Answer) DescribeRollback(state *txn.State, sql []byte) bool {
	ends := state.Lost() && sqltext.Classify(sql) == sqltext.Rollback
	if ends {
		a.Describe(nil, sqlcall.NoColumns, false, true)
	}
	return ends
}

// A standIn answers requests as a writer would that has lost their transaction, and can run nothing.
type standIn struct {
	answer        Answer
	state         txn.State
	severs        bool // see [sqlcall.ErrSevered]
	closed        bool
	spoils        bool           // it has passed over a change of the stored SQL
	guesses       bool           // at requests that it couldn't read
	lost, refused *sqlcall.Error // for a statement before the ROLLBACK, and after it
}

// doubt is for a request that may have committed.
func (a *standIn) doubt(why Refusal) {
	a.lost = sqlcall.NewError("OUTCOME_UNKNOWN", "if this request commits, it may have been applied, whole; otherwise its transaction "+
		"can't go on. Send ROLLBACK, and read the data to find out. It was refused with "+why.Code+": "+why.Message)
	a.refused = a.lost
}

// unread fails n requests whose types aren't known.
func (a *standIn) unread(n int) {
	a.guesses = !a.answer.cursor // which stores no SQL
	if a.answer.cursor {
		a.answer.buf = CursorError(a.answer.buf, a.lost.Code, a.lost.Message)
		return
	}
	for why := a.lost; n > 0; n-- {
		if len(a.answer.buf) > maxStandIn/4 {
			why = &sqlcall.Error{Code: why.Code, Message: why.Code}
		}
		a.answer.Fail(why)
	}
}

// maxStandIn is about as much as a connection holds anyway. Anyone can get such an answer, with no token, and leave it unread.
const maxStandIn = 64 << 10

// overflows says whether the answer must be given up for one that [standIn.unread] gives.
func (a *standIn) overflows() bool { return a.answer.Len() > maxStandIn }

func (a *standIn) requests(requests []sqlcall.Request) {
	for i := 0; i < len(requests) && !a.overflows(); i++ {
		switch req := &requests[i]; {
		case a.closed:
			a.answer.Fail(a.refused)
		case req.Type == sqlcall.Execute || req.Type == sqlcall.Batch:
			a.steps(req)
		case req.Type == sqlcall.Sequence:
			a.sequence(req)
		case req.Type == sqlcall.Describe:
			if !a.answer.DescribeRollback(&a.state, req.SQL.Text) {
				a.answer.Fail(a.run(nil))
			}
		case req.Type == sqlcall.GetAutocommit:
			a.answer.Autocommit(!a.state.Inside())
		case req.Type == sqlcall.Close && (a.severs || a.state.Inside() && sqlcall.AsksBeforeClose(requests[:i])):
			a.closed, a.severs = true, true
			a.answer.Fail(a.lost)
		default:
			a.closed, a.spoils = req.Type == sqlcall.Close, true
			a.answer.Done(req.Type)
		}
	}
}

func (a *standIn) steps(req *sqlcall.Request) {
	a.answer.BeginSteps(req.Type)
	outcomes, inherited := make([]sqlcall.Outcome, len(req.Steps)), a.state.Inside()
	for i := 0; i < len(req.Steps) && !a.overflows(); i++ {
		step := &req.Steps[i]
		if !step.Condition.Holds(outcomes[:i], !a.state.Inside()) {
			outcomes[i] = sqlcall.Skipped
			a.answer.SkipStep()
		} else if err := a.run(step.SQL.Text); err != nil {
			outcomes[i] = sqlcall.Failed
			a.answer.FailStep(err)
		} else {
			outcomes[i] = sqlcall.Succeeded
			a.answer.BeginStep(sqlcall.NoColumns)
			a.answer.EndStep(sqlcall.Effect{})
		}
	}
	if req.RolledBackUnasked(outcomes, inherited) {
		a.state = txn.Lost()
	}
	a.answer.EndSteps()
}

func (a *standIn) sequence(req *sqlcall.Request) {
	if !req.SQL.HasText {
		a.answer.Fail(a.run(nil))
		return
	}
	for sql, rest := sqltext.Cut(req.SQL.Text); sql != nil; sql, rest = sqltext.Cut(rest) {
		if err := a.run(sql); err != nil {
			a.answer.Fail(err)
			return
		}
	}
	a.answer.Done(sqlcall.Sequence)
}

// run returns a statement's error. Only the first ROLLBACK has none.
func (a *standIn) run(sql []byte) *sqlcall.Error {
	switch a.state.Admit(sqltext.Classify(sql)) {
	case txn.Acknowledge:
		return nil
	case txn.Refuse:
		return a.lost
	}
	return a.refused
}

// maxUnreadRequests bounds the answer to a body that may be anything.
const maxUnreadRequests = 1024

// countRequests says how many results the sender of a pipeline expects, in constant memory.
func countRequests(body []byte, rest io.Reader) int {
	var counter requestCounter
	_, _ = counter.Write(body)
	if rest != nil {
		_, _ = io.CopyN(&counter, rest, maxSkippedBytes) // if the client is gone, nobody reads the answer
	}
	return min(max(counter.requests, 1), maxUnreadRequests)
}

// A requestCounter counts the objects that begin two levels down in the JSON written to it.
type requestCounter struct {
	nesting
	requests int
}

func (c *requestCounter) Write(p []byte) (int, error) {
	for _, b := range p {
		if b == '{' && c.depth == 2 && !c.inString {
			c.requests++
		}
		c.follow(b)
	}
	return len(p), nil
}
