package sim

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"paddock/internal/base/lease"
	"paddock/internal/base/receipt"
	"paddock/internal/worker/replication/protocol"
)

// promisedWait is the longest that one fault may keep a tenant from being served.
const promisedWait = 10 * time.Second

// A history is all that clients have been shown of one tenant.
type history struct {
	name    string
	shown   []uint64
	refused []uint64       // the postings that a client was told weren't applied
	writer  map[int]string // by client: where it last had an answer from
	settled lease.Version  // the latest head whose publish has succeeded
	ledger  *ledger        // of the writer that opened it last

	standbys []lease.Member // that proxies may ask

	doomed, gone     bool // its deletion has been tried; someone has been told that it is deleted
	accepted         bool // the operator has accepted a loss
	endangered, lost bool // a worker has said that commits may be missing; and some were
}

func (w *world) history(tenant string) *history {
	return w.tenants[slices.IndexFunc(w.tenants, func(h *history) bool { return h.name == tenant })]
}

// An operation is a posting or a read. Its client sends it again until it has an answer.
type operation struct {
	client    int
	history   *history
	posting   uint64 // unique; 0 for a read
	key       receipt.Key
	known     int  // how many postings had been shown to anyone when it began
	gone      bool // the tenant was known to be deleted by then
	proxied   bool
	commits   bool               // it ends a transaction that has only read
	statement protocol.Statement // if it is one of a transaction in the write turn
	patient   bool               // it has no deadline of its own
	began     time.Duration
	tries     int
	done      func()
}

func (w *world) startClient(client int) {
	if w.calm {
		return
	}
	w.startOperation(client, w.tenants[w.rand.IntN(len(w.tenants))], w.chance(0.6), func() {
		w.after(w.upTo(w.Think), func() { w.startClient(client) })
	})
}

func (w *world) startOperation(client int, h *history, write bool, done func()) {
	w.attempt(w.newOperation(client, h, write, done), h.writer[client])
}

func (w *world) newOperation(client int, h *history, write bool, done func()) *operation {
	w.clients++
	w.result.Operations++
	op := &operation{client: client, history: h, known: len(h.shown), gone: h.gone, began: w.now, done: done}
	op.proxied = w.result.Operations%5 < 2 // so that each kind of client, key and record takes both ways
	if write {
		op.posting = uint64(w.result.Operations)
		op.key = receipt.ClientKey(receipt.Stamped, fmt.Sprint(op.posting), w.now.Milliseconds())
		if client%2 == 0 { // a key as a worker makes it
			op.key.Class, op.key.Floor = receipt.Made, op.posting
			binary.LittleEndian.PutUint64(op.key.ID[:8], uint64(client))
			binary.LittleEndian.PutUint64(op.key.ID[8:], op.posting)
		}
	}
	return op
}

// attempt sends the operation to a worker, or to any if none is named.
func (w *world) attempt(op *operation, name string) {
	if op.done == nil {
		return
	}
	if w.SingleFault && w.now-op.began > promisedWait {
		w.fail("one fault kept %s from being served for over %v", op.history.name, promisedWait)
	}
	k := oneOf(w.rand, w.entrances...)
	if name != "" {
		k = w.worker(name)
	}
	op.tries++
	try := op.tries
	retry := func(name string) {
		if op.tries == try {
			w.attempt(op, name)
		}
	}
	w.after(250*time.Millisecond, func() { retry("") })
	beside := w.askBeside(op)
	answer := func(postings []uint64, condition lease.Condition, err error) {
		w.send(k.name, "", nil, func() {
			if elsewhere, ok := errors.AsType[*protocol.Elsewhere](err); ok {
				w.after(w.upTo(20*time.Millisecond), func() { retry(elsewhere.Route.Writer) })
			} else if errors.Is(err, protocol.ErrNoTenant) {
				op.history.gone = true
				w.finish(op, k)
			} else if err == nil {
				beside.pass(w, condition, func() { w.answered(op, k, postings) })
			}
		})
	}
	w.send("", k.name, nil, func() {
		k.reach(op, func(l *ledger, err error) {
			if err != nil {
				answer(nil, lease.Condition{}, err)
			} else {
				l.serve(op, "", beside.Offer, answer)
			}
		})
	})
}

// answered checks an answer against the promises. Late answers to repeated attempts count too.
func (w *world) answered(op *operation, k *worker, postings []uint64) {
	h := op.history
	w.logf("%s answers posting %d of %s with %d postings", k.name, op.posting, h.name, len(postings))
	switch wrong := h.show(op, postings); {
	case slices.Contains(w.ousted, k):
		w.fail("%w: %s answers about %s after its loss was accepted", ErrWrong, k.name, h.name)
	case wrong == "" || h.lost:
	case h.endangered: // the promises are off for this tenant, and the operator has been told
		h.lost = true
		w.result.Losses++
	default:
		w.fail("%w: %s, about %s: %s", ErrWrong, k.name, h.name, wrong)
	}
	w.finish(op, k)
}

// show adds an answer to what has been shown, or says what is wrong with it.
func (h *history) show(op *operation, postings []uint64) (wrong string) {
	switch {
	case op.gone:
		return "a deleted tenant answered"
	case !agree(postings, h.shown):
		return "a history that differs from one shown before: a commit was lost"
	case len(postings) < op.known:
		return fmt.Sprintf("%d postings after %d had been shown: a stale answer", len(postings), op.known)
	case op.posting != 0 && postings[len(postings)-1] != op.posting:
		return fmt.Sprintf("posting %d was acknowledged at another's txid", op.posting)
	}
	for _, posting := range postings[min(len(h.shown), len(postings)):] {
		if slices.Contains(h.shown, posting) {
			return fmt.Sprintf("posting %d was applied twice", posting)
		}
		if slices.Contains(h.refused, posting) {
			return fmt.Sprintf("posting %d was applied, and its client was told that it wasn't", posting)
		}
		h.shown = append(h.shown, posting)
	}
	return ""
}

func (w *world) finish(op *operation, k *worker) {
	if done := op.done; done != nil {
		op.done, op.history.writer[op.client] = nil, k.name
		w.clients--
		done()
	}
}
