package admin

import (
	"context"
	"encoding/json"
	"slices"
	"time"

	"paddock/api"
	"paddock/internal/base/lease"
	"paddock/internal/base/parallel"
	"paddock/internal/base/peer"
	"paddock/internal/base/wire"
	"paddock/internal/cluster"
	"paddock/internal/worker/keys"
)

const (
	askFormat = 1
	askWait   = time.Second
	// recordWait lets a busy worker take in the record. A silent one fails its call sooner.
	recordWait = 5 * time.Second
)

// A question goes from one worker to another, as a version byte and JSON.
type question struct {
	Record uint64 `json:"record"`           // a version of the cluster record that the worker must know first
	Node   string `json:"node,omitempty"`   // whose state is wanted, as the worker sees it
	Tenant string `json:"tenant,omitempty"` // whose handovers are wanted

	News      *cluster.Record `json:"news,omitempty"`       // the record itself, for a worker that may not reach storage
	LaterThan *uint64         `json:"later_than,omitempty"` // the worker's own record is wanted, if it is past this version

	Repairs    bool   `json:"repairs,omitempty"`     // the tenants that need a takeover or a standby are wanted
	Waiting    bool   `json:"waiting,omitempty"`     // the tenants that wait are wanted
	Open       string `json:"open,omitempty"`        // a tenant that may turn out to wait
	AcceptLoss bool   `json:"accept_loss,omitempty"` // of that tenant

	Replicas []lease.ReplicaID `json:"replicas,omitempty"` // of which the missing ones are wanted
	Reopen   []string          `json:"reopen,omitempty"`   // tenants to open, since no worker knows that they need it

	Top    time.Duration `json:"top,omitempty"`   // for how long to watch the tenants
	Watch  string        `json:"watch,omitempty"` // the tenant whose activity is wanted
	Cancel api.Cancel    `json:"cancel,omitzero"` // of that activity

	Sample   *keys.Sample `json:"sample,omitempty"`   // to unwrap; from level 4
	Creating bool         `json:"creating,omitempty"` // the groups of [keys.Ring.CreatingPlain] are wanted; from level 4
}

type reply struct {
	State     cluster.State            `json:"state"`
	Start     lease.Number             `json:"start,omitempty"`
	Handovers []api.Handover           `json:"handovers,omitempty"`
	Repairs   repairs                  `json:"repairs,omitempty"`
	Waiting   []string                 `json:"waiting,omitempty"`
	Waited    bool                     `json:"waited,omitempty"`
	Missing   map[lease.ReplicaID]bool `json:"missing,omitempty"`
	Top       []api.TopTenant          `json:"top,omitempty"`
	Activity  api.Activity             `json:"activity,omitzero"`
	MayRerun  bool                     `json:"may_rerun,omitempty"` // a write that was cancelled
	Record    *cluster.Record          `json:"record,omitempty"`

	SampleError string   `json:"sample_error,omitempty"`
	Creating    []string `json:"creating,omitempty"`

	From string `json:"-"` // empty if no reply came
}

func (f *Fleet) answer(in *peer.Request) error {
	var q question
	if err := decode(in.Body, &q); err != nil {
		return err
	}
	if q.News != nil {
		f.Records.Learn(q.News)
	}
	if q.Record > f.Records.Current().Version {
		if _, err := f.Records.Refresh(in.Context()); err != nil {
			return err
		}
	}
	member, _ := f.Node.View().Member(q.Node)
	r := reply{State: member.State, Start: f.Node.Start()}
	if r.State == cluster.Drained && q.Node == f.Node.Peers().Name() && f.Replicas.Status().Holds() { // its drain is about to notice
		r.State = cluster.Draining
	}
	if own := f.Records.Current(); q.LaterThan != nil && own.Version > *q.LaterThan {
		r.Record = own
	}
	if q.Tenant != "" {
		r.Handovers = f.Host.Handovers(q.Tenant)
	}
	if q.Top > 0 {
		r.Top = f.Host.Top(in.Context(), q.Top)
	}
	if q.Watch != "" {
		ctx, cancel := context.WithTimeout(in.Context(), cancelWait)
		defer cancel()
		activity, lasts := f.Host.Activity(ctx, q.Watch, q.Cancel)
		r.Activity, r.MayRerun = activity, !lasts
	}
	if q.Sample != nil {
		if err := f.Ring.Try(in.Context(), *q.Sample); err != nil {
			r.SampleError = err.Error()
		}
	}
	if q.Creating {
		r.Creating = f.Ring.CreatingPlain()
	}
	if q.Repairs {
		r.Repairs = f.Replicas.Status().Repairs
	}
	if q.Waiting {
		r.Waiting = f.Replicas.Status().Waiting
	}
	if len(q.Replicas) > 0 {
		var err error
		if r.Missing, err = f.Replicas.Missing(q.Replicas); err != nil {
			return err
		}
	}
	for _, tenant := range q.Reopen {
		f.Replicas.Revive(tenant)
	}
	if q.Open != "" {
		var err error
		if r.Waited, err = f.Replicas.OpenWaiting(in.Context(), q.Open, q.AcceptLoss); err != nil {
			return err
		}
	}
	body, err := json.Marshal(r)
	if err != nil {
		return err
	}
	return in.Reply([]byte{askFormat}, body)
}

func decode(message []byte, into any) error {
	r := wire.NewReader(message)
	r.Version("a message between workers' administrations", askFormat)
	if err := r.Err(); err != nil {
		return err
	}
	return json.Unmarshal(r.Rest(), into)
}

func (f *Fleet) ask(ctx context.Context, worker string, q question) (reply, error) {
	return f.askWithin(ctx, askWait+q.Top, worker, q)
}

func (f *Fleet) askWithin(ctx context.Context, wait time.Duration, worker string, q question) (r reply, _ error) {
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	body, err := json.Marshal(q)
	if err != nil {
		return r, err
	}
	if body, err = f.Node.Peers().Call(ctx, worker, peer.Admin, []byte{askFormat}, body); err != nil {
		return r, err
	}
	r.From = worker
	err = decode(body, &r)
	return r, err
}

// askAll returns the replies of the workers that answer in time.
func (f *Fleet) askAll(ctx context.Context, q question) []reply {
	return f.askAllWithin(ctx, askWait+q.Top, q)
}

func (f *Fleet) askAllWithin(ctx context.Context, wait time.Duration, q question) []reply {
	return parallel.Map(f.Node.View().Workers(), func(m cluster.Member) (r reply) {
		if m.Up() {
			r, _ = f.askWithin(ctx, wait, m.Name, q)
		}
		return r
	})
}

// latestAmongWorkers returns the latest record of any worker that answers. It needs no storage, and never fails.
// That record may be of a history that storage has lost, so it is good only for refusing.
func (f *Fleet) latestAmongWorkers(ctx context.Context) (*cluster.Record, error) {
	latest := f.Records.Current()
	for _, r := range f.askAllWithin(ctx, recordWait, question{LaterThan: &latest.Version}) {
		if r.Record != nil && r.Record.Version > latest.Version {
			latest = r.Record
		}
	}
	return latest, nil
}

// announce brings every worker that answers up to this one's cluster record. The others learn from
// the coordinator, or by polling.
func (f *Fleet) announce(ctx context.Context) {
	f.askAllWithin(ctx, recordWait, question{News: f.Records.Current()})
}

// announceToAll is announce for a change that ends tokens. It goes by the enrolments, since a worker that is
// listed as down may serve. It returns the workers that didn't answer, in order. If the enrolments can't
// be listed it still tells those that are up, and returns the error too.
func (f *Fleet) announceToAll(ctx context.Context) (untold []string, _ error) {
	_, untold, err := f.tellAll(ctx, question{})
	return untold, err
}

// tellAll is announceToAll with a question, which each worker answers once it has the record.
func (f *Fleet) tellAll(ctx context.Context, q question) (replies map[string]reply, untold []string, _ error) {
	workers, err := f.Records.Workers(ctx)
	ctx = context.WithoutCancel(ctx)            // the listing may have used up its time
	for _, m := range f.Node.View().Workers() { // in case the listing is short
		if m.Up() {
			workers = append(workers, m.Name)
		}
	}
	slices.Sort(workers)
	workers = slices.Compact(workers)
	q.News = f.Records.Current()
	told := parallel.Answers(workers, func(name string) (reply, error) {
		return f.askWithin(ctx, recordWait, name, q)
	})
	return told, slices.DeleteFunc(workers, func(name string) bool { _, heard := told[name]; return heard }), err
}

func (f *Fleet) stateOf(ctx context.Context, worker string) (cluster.State, error) {
	r, err := f.ask(ctx, worker, question{Record: f.Records.Current().Version, Node: worker})
	return r.State, err
}
