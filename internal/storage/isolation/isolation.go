// Package isolation finds out whether a worker is isolated: storage answers other workers, but not this
// one. It should then leave its tenants to them. If storage answers nobody, it must keep them, since
// nobody could take them over.
//
// It gathers the evidence, which the health table weighs. That costs nothing until a call to storage fails or is slow.
// A wrong verdict costs time, never data.
package isolation

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"paddock/internal/base/ctxtime"
	"paddock/internal/base/fault"
	"paddock/internal/base/health"
	"paddock/internal/base/peer"
	"paddock/internal/base/timing"
	"paddock/internal/storage"
)

const (
	round = timing.WitnessRound
	// A witness must be far quicker than this worker, or storage that is slow for all would isolate some.
	witnessWait = round * 4 / 5
	ownWait     = timing.StorageCall

	witnessCount = 3
	// maxRounds ends an inquiry that finds nothing, so that one about another name can begin.
	maxRounds = 20
)

// ErrIsolated is the error of every call to storage while the worker is isolated.
var ErrIsolated = errors.New("this worker can't reach storage, though others can")

// Config ties a Watch to one worker.
type Config struct {
	Storage   storage.Storage
	Uploader  Uploader
	Peers     *peer.Transport
	Witnesses func() []string // the workers that may be asked
	Metrics   prometheus.Registerer
	Logger    *slog.Logger
}

// A Watch is safe for concurrent use.
type Watch struct {
	cfg Config
	// Each holds a question about a call that failed or is slow. They are apart, so that one about reads displaces none about uploads.
	troubles, uploadTroubles chan question

	spell   atomic.Pointer[spell]
	trial   trial
	backlog backlog
	// lacking means that another worker gets what this one doesn't, whether or not that one is any better off in all.
	lacking atomic.Bool
}

// A question is whether storage answers a read of a name, or else takes an upload for it.
type question struct {
	name   string
	upload bool
	early  bool // the worker's own uploads aren't overdue, so only a link that passes none is suspect
}

// uploadMark starts a question about uploads. No name has it.
const uploadMark = "+"

func (q question) encode() []byte {
	if q.upload {
		return []byte(uploadMark + q.name)
	}
	return []byte(q.name)
}

// A spell is a time in reach of storage. It ends when the worker is isolated.
type spell struct {
	context.Context
	end context.CancelFunc
}

func newSpell() *spell {
	ctx, end := context.WithCancel(context.Background())
	return &spell{ctx, end}
}

// New returns a watch that bears witness for other workers at once, and judges its own once it runs.
func New(cfg Config) *Watch {
	w := &Watch{cfg: cfg, troubles: make(chan question, 1), uploadTroubles: make(chan question, 1)}
	w.spell.Store(newSpell())
	cfg.Peers.Handle(peer.Witness, w.testify)
	promauto.With(cfg.Metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "paddock_storage_marooned", Help: "1 while storage answers other workers but not this one, which then holds no tenants.",
	}, func() float64 {
		if w.Isolated() {
			return 1
		}
		return 0
	})
	return w
}

// testify succeeds if storage answers this worker. The reply is empty unless it lacks some other part.
func (w *Watch) testify(r *peer.Request) (err error) {
	if name, upload := strings.CutPrefix(string(r.Body), uploadMark); upload {
		err = w.witnessUpload(name)
	} else {
		_, err = w.cfg.Storage.Read(r.Context(), name)
	}
	if err == nil && w.lacking.Load() {
		return r.Reply([]byte{1})
	}
	return err
}

// Isolated gives the table's verdict.
func (w *Watch) Isolated() bool { return w.cfg.Peers.Health().Has(health.Isolated) }

// Storage returns the storage that is watched. Once the worker is isolated its calls fail, even those
// under way, so that their requests can go elsewhere.
func (w *Watch) Storage() storage.Storage { return storage.Intercept(w.cfg.Storage, w.guard) }

func (w *Watch) guard(ctx context.Context, call storage.Call, run func(context.Context) error) error {
	spell := w.spell.Load()
	if spell.Err() != nil {
		return ErrIsolated
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(spell, cancel)()
	defer time.AfterFunc(round, func() {
		for slow := true; slow; slow = ctxtime.Sleep(ctx, round) {
			w.suspect(call)
		}
	}).Stop()
	if call.Kind == putFile {
		run = w.backlog.around(call.Bytes, run)
	}
	err := run(ctx)
	switch {
	case err == nil || errors.Is(err, storage.ErrStale) || errors.Is(err, storage.ErrNoFile):
	case spell.Err() != nil:
		return ErrIsolated
	default:
		w.suspect(call)
	}
	return err
}

func (w *Watch) suspect(call storage.Call) {
	if call.Name == "" {
		return
	}
	q, line := question{call.Name, call.Kind == putFile, !w.backlog.overdue()}, w.troubles
	if q.upload {
		line = w.uploadTroubles
	}
	select {
	case line <- q:
	default:
	}
}

// Run looks into trouble until ctx ends, and calls changed after each change of the verdict.
func (w *Watch) Run(ctx context.Context, changed func()) {
	for {
		var q question
		select {
		case <-ctx.Done():
			return
		case q = <-w.troubles:
		case q = <-w.uploadTroubles:
		}
		w.inquire(ctx, question{name: q.name}, changed)
		if q.upload && w.uploadsAreSuspect(ctx, q) {
			w.inquire(ctx, q, changed)
		}
		ctxtime.Sleep(ctx, round)
	}
}

// inquire compares this worker's calls about one name with other workers', until it is answered itself.
// The name matters, since the worker may lack only one group of stores. A witness that lacks another is
// no evidence: if all stepped aside for each other, no group would be served.
func (w *Watch) inquire(ctx context.Context, q question, changed func()) {
	unanswered, stop := context.WithCancel(ctx)
	defer stop()
	go func() {
		defer stop()
		for unanswered.Err() == nil && !w.answers(unanswered, q) {
			ctxtime.Sleep(unanswered, round/2)
		}
	}()
	rounds := time.NewTicker(round)
	defer rounds.Stop()
	table := w.cfg.Peers.Health()
	defer w.lacking.Store(false)
	var witness string
	for n, suspect := 0, false; unanswered.Err() == nil && (n < maxRounds || suspect || w.lacking.Load()); n++ {
		select {
		case <-rounds.C:
			var answered bool
			witness, answered = w.witness(unanswered, q, witness)
			w.lacking.Store(answered || suspect)
			suspect = table.Witnessed(witness != "" && !fault.Off(fault.Timeouts))
			w.follow(changed)
		case <-unanswered.Done():
		}
	}
	if ctx.Err() == nil {
		table.Acquit()
		w.follow(changed)
	}
}

func (w *Watch) answers(ctx context.Context, q question) bool {
	if q.upload {
		return w.uploads(ctx, q.name, q.trialBytes(), ownUploadWait)
	}
	ctx, cancel := context.WithTimeout(ctx, ownWait)
	defer cancel()
	_, err := w.cfg.Storage.Read(ctx, q.name)
	return err == nil
}

// witness returns one of a few other workers that storage answers promptly and that lacks none of it, or "", and
// whether any was answered. The one from the round before is asked again, since this worker may be cut off from most others too.
func (w *Watch) witness(ctx context.Context, q question, before string) (whole string, answered bool) {
	ctx, cancel := context.WithTimeout(ctx, witnessWait)
	defer cancel()
	all := w.cfg.Witnesses()
	rand.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	if i := slices.Index(all, before); i > 0 {
		all[0], all[i] = all[i], all[0]
	}
	type testimony struct {
		node            string
		answered, lacks bool
	}
	heard, asked := make(chan testimony, witnessCount), 0
	for _, node := range all {
		if asked == witnessCount || !w.cfg.Peers.Reachable(node) {
			continue
		}
		asked++
		go func() {
			reply, err := w.cfg.Peers.Call(ctx, node, peer.Witness, q.encode())
			heard <- testimony{node, err == nil, len(reply) > 0}
		}()
	}
	for range asked {
		t := <-heard
		if t.answered && !t.lacks {
			return t.node, true
		}
		answered = answered || t.answered
	}
	return "", answered
}

// follow ends or begins a spell if the verdict has changed.
func (w *Watch) follow(changed func()) {
	switch isolated := w.Isolated(); {
	case isolated == (w.spell.Load().Err() != nil):
		return
	case isolated:
		w.spell.Load().end()
		w.cfg.Logger.Warn("storage answers other workers but not this one, so they take its tenants; check its network, and its keys if storage is S3")
	default:
		w.spell.Store(newSpell())
		w.cfg.Logger.Info("no longer the only one without storage, so taking tenants again")
	}
	changed()
}
