package workload

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"paddock/internal/lab/verify/history"
)

// A Kind is a kind of op.
type Kind string

// The kinds of op.
const (
	Read            Kind = "read"
	CursorRead      Kind = "cursor-read"
	Write           Kind = "write"       // as a stock client sends it: no key and no retry
	KeyedWrite      Kind = "keyed-write" // retried until answered, and sometimes replayed later
	CursorWrite     Kind = "cursor-write"
	LargeWrite      Kind = "large-write" // megabytes
	IdleStream      Kind = "idle-stream" // a write, and much later a read on the same stream
	Transaction     Kind = "transaction"
	ReadTransaction Kind = "read-transaction"
	Glance          Kind = "glance" // a transaction that could write, and only reads
	Concurrent      Kind = "concurrent"
	Trespass        Kind = "trespass"
	Vacuum          Kind = "vacuum"
	Move            Kind = "move"
	Sleep           Kind = "sleep"
	Fork            Kind = "fork"
	ForkPast        Kind = "fork-past"
	Export          Kind = "export"

	// These keep a tenant's other writers waiting, so they are drawn only if they are named.
	LongTransaction    Kind = "long-transaction"    // it keeps reading in the write turn, for up to a second
	RevokedTransaction Kind = "revoked-transaction" // the same, while its token is revoked
)

// A choice is a kind of op, and how often clients pick it.
type choice struct {
	kind   Kind
	weight int
	run    func(*op)
}

var kinds = []choice{
	{Read, 2500, (*op).read},
	{CursorRead, 500, (*op).cursorRead},
	{Write, 2500, (*op).write},
	{KeyedWrite, 2500, (*op).keyedWrite},
	{CursorWrite, 500, (*op).cursorWrite},
	{LargeWrite, 3, (*op).largeWrite},
	{IdleStream, 100, (*op).idleStream},
	{Transaction, 600, (*op).transaction},
	{ReadTransaction, 100, (*op).readTransaction},
	{Glance, 300, (*op).glance},
	{Concurrent, 700, (*op).concurrent},
	{Trespass, 30, (*op).trespass},
	{Vacuum, 2, (*op).vacuum},
	{Move, 15, (*op).move},
	{Sleep, 10, (*op).sleep},
	{Fork, 8, (*op).fork},
	{ForkPast, 6, (*op).forkPast},
	{Export, 2, (*op).export},
}

var namedKinds = []choice{
	{LongTransaction, 300, (*op).longTransaction},
	{RevokedTransaction, 300, (*op).revokedTransaction},
}

// timedKinds are those to which a clock can make a difference.
var timedKinds = []Kind{IdleStream, Transaction, ReadTransaction, Glance, Concurrent, LongTransaction, RevokedTransaction}

// Kinds lists the kinds of op.
func Kinds() []Kind {
	var all []Kind
	for _, k := range slices.Concat(kinds, namedKinds) {
		all = append(all, k.kind)
	}
	return all
}

// An op is a [history.Op] under way.
type op struct {
	history.Op
	*Workload
	tenant  *tenant
	episode *episode // nil for the tenants that last the whole run
	home    Worker   // the client's own worker
	random  *rand.Rand
	later   func() // what it does some seconds after its client has moved on

	scripted          bool // it varies in nothing
	timed             bool // its requests come with a clock, so its transaction may get a read lease or be lent
	shares, storesSQL bool
	socket            *socketStream // nil unless it goes over WebSocket
	patience          time.Duration // see request
	holdMS            uint64        // likewise
	way               way           // likewise
}

func (o *op) oneIn(n int) bool { return o.random.IntN(n) == 0 }

func (o *op) anyWorker() Worker { return o.Workers[o.random.IntN(len(o.Workers))] }

func (o *op) do(to Worker, req request) reply {
	r := o.send(to, req)
	o.Sends = append(o.Sends, r.Send)
	return r
}

// vary gives the op a manner of sending. That goes by its id, so it changes nothing that a seed draws.
func (o *op) vary() {
	o.shares, o.storesSQL = o.ID%2 == 0, o.ID%3 == 0
	if slices.Contains([]Kind{Read, Write, Transaction, ReadTransaction, Glance, Concurrent}, Kind(o.Kind)) && o.episode == nil && o.ID%7 < 2 && o.ID%25 != 0 && o.ID%26 != 1 {
		o.shares, o.socket = false, &socketStream{tenant: o.tenant}
	}
	if Kind(o.Kind) == Write && o.episode == nil && o.ID%25 == 0 {
		o.patience = time.Duration(1+o.ID%59) * 50 * time.Microsecond
	}
	if slices.Contains([]Kind{Write, KeyedWrite}, Kind(o.Kind)) && o.episode == nil && o.ID%26 == 1 {
		o.holdMS = 1 << (o.ID / 26 % 11) // so that its time ends at any step of a commit or a failover
	}
}

// send sends most pipelines of an op that shares on a shared connection, and the others by HTTP.
func (o *op) send(to Worker, req request) reply {
	if path, pipeline := strings.CutSuffix(req.path, "v2/pipeline"); pipeline && o.shares {
		req.path, req.shared = path+"v3/pipeline", rand.IntN(4) > 0
	}
	req.stream, req.patience, req.holdMS, req.way = o.socket, o.patience, o.holdMS, o.way
	req.timed, req.borrows = o.timed || o.scripted, req.step == history.Begin && (o.ID%11 != 0 || o.scripted)
	return o.Workload.send(to, req)
}

// insist sends a keyed request until the database has answered it, or the run ends.
func (o *op) insist(req request) reply {
	r := o.do(o.home, req)
	for tries := 1; !r.Answered() && tries < 10 && o.Pause(time.Duration(tries)*50*time.Millisecond); tries++ {
		r = o.do(o.anyWorker(), req)
	}
	return r
}

// keyed gives the request the op's key. Every tenant uses the same keys, so that a shared receipt would show.
func (o *op) keyed(req request) request {
	o.Key = fmt.Sprint("key-", o.tenant.keys.Add(1))
	req.key = o.Key
	if o.oneIn(3) {
		req.stamp = strconv.FormatInt(time.Now().UnixMilli(), 10) // as Paddock's own clients do
	}
	return req
}

func (o *op) append(part int, size, failure uint64) object {
	stmt := statement(appendSQL, uint64(o.Mark(part)), size, failure)
	stmt["args"] = append(stmt["args"].([]value), noteOf(o.Mark(part)))
	return stmt
}

func (o *op) fillerSize() uint64 {
	if o.oneIn(20) {
		return o.random.Uint64N(longFiller)
	}
	return o.random.Uint64N(shortFiller)
}

// appends returns the op's statements. In a few ops, the last one may fail.
func (o *op) appends() []object {
	o.Parts = 1 + o.random.IntN(3)
	stmts := make([]object, o.Parts)
	for part := range stmts {
		failure := uint64(neverFails)
		if part == o.Parts-1 && o.oneIn(10) {
			failure = []uint64{alwaysFails, sometimesFails}[o.random.IntN(2)]
		}
		stmts[part] = o.append(part, o.fillerSize(), failure)
	}
	return stmts
}

func (o *op) writeRequest() request {
	stmts := o.appends()
	if len(stmts) == 1 {
		return o.tenant.pipeline(history.Write, "", 1, execute(stmts[0]), closeStream)
	}
	var requests []object
	if o.storesSQL { // as @libsql/client does
		requests = append(requests, object{"type": "store_sql", "sql_id": 1, "sql": appendSQL})
		for _, stmt := range stmts {
			stmt["sql_id"] = 1
			delete(stmt, "sql")
		}
	}
	return o.tenant.pipeline(history.Write, "", len(stmts), append(requests, batch(atomically(stmts...)), closeStream)...)
}

func (t *tenant) readRequest(step history.Step) request {
	return t.pipeline(step, "", 1, execute(statement(readSQL)), closeStream)
}

func (o *op) read() { o.do(o.home, o.tenant.readRequest(history.Read)) }

func (o *op) cursorRead() { o.do(o.home, o.tenant.cursor(history.Read, 1, chain(statement(readSQL)))) }

func (o *op) write() { o.do(o.home, o.writeRequest()) }

func (o *op) cursorWrite() {
	steps := atomically(o.appends()...)
	o.do(o.home, o.tenant.cursor(history.Write, o.Parts, steps))
}

func (o *op) largeWrite() {
	o.Parts = 1
	stmt := o.append(0, 100_000+o.random.Uint64N(300_000), neverFails)
	o.insist(o.keyed(o.tenant.pipeline(history.Write, "", 1, execute(stmt), closeStream)))
}

func (o *op) idleStream() {
	o.Parts = 1
	r := o.do(o.home, o.tenant.pipeline(history.Write, "", 1, execute(o.append(0, o.fillerSize(), neverFails))))
	if r.OK() {
		o.later = func() {
			o.do(o.anyWorker(), o.tenant.pipeline(history.Read, r.baton, 1, execute(statement(readSQL)), closeStream))
		}
	}
}

func (o *op) keyedWrite() {
	req := o.keyed(o.writeRequest())
	if o.oneIn(10) { // an impatient client sends it twice at once
		other, hedge := o.anyWorker(), make(chan reply, 1)
		go func() { hedge <- o.send(other, req) }()
		defer func() { o.Sends = append(o.Sends, (<-hedge).Send) }()
	}
	if r := o.insist(req); r.Answered() {
		o.maybeReplay(req)
	}
}

// maybeReplay sometimes repeats a key late enough for a failover, move or sleep to come between.
func (o *op) maybeReplay(req request) {
	if !o.oneIn(8) {
		return
	}
	o.later = func() {
		switch o.ID % 4 { // a key is the same with a new stamp, or with none
		case 1:
			req.stamp = strconv.FormatInt(time.Now().UnixMilli(), 10)
		case 2:
			req.stamp = ""
		}
		o.do(o.anyWorker(), req)
		if req.step == history.Write && o.oneIn(4) {
			// Its mark is one that the op doesn't have, so the checker sees it if it applies.
			reuse := o.tenant.pipeline(history.Reuse, "", 1, execute(o.append(history.MaxParts-1, 0, neverFails)), closeStream)
			reuse.key, reuse.stamp = req.key, req.stamp
			o.do(o.anyWorker(), reuse)
		}
	}
}

func (o *op) trespass() {
	req := o.writeRequest()
	next := (slices.Index(o.tenants, o.tenant) + 1) % len(o.tenants)
	req.step, req.token = history.Trespass, o.tenants[next].token
	if req.token != o.tenant.token {
		o.do(o.home, req)
	}
}

func (o *op) vacuum() {
	o.do(o.home, o.tenant.pipeline(history.Admin, "", 0, execute(statement("VACUUM")), closeStream))
}

func (o *op) move() { o.moveTo(o.anyWorker()) }

func (o *op) moveTo(w Worker) {
	o.To = w.Name
	o.do(o.home, o.admin(http.MethodPost, "tenants/"+o.Tenant+"/move", object{"to": w.Name}))
}

func (o *op) sleep() { o.do(o.home, o.admin(http.MethodPost, "tenants/"+o.Tenant+"/sleep", nil)) }
