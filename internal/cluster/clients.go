package cluster

import (
	"context"
	"maps"
	"math/rand/v2"
	"sync"
	"time"

	"paddock/api"
	"paddock/internal/base/ctxtime"
	"paddock/internal/base/stock"
)

// useNotedEvery is how often the record learns that a rule's client is still in use.
const useNotedEvery = time.Hour

// ClientRules has, by the name of a [stock.Rule], what the operator has decided and when it last covered a call.
type ClientRules map[string]ClientRule

// A ClientRule is one of those.
type ClientRule struct {
	Decision api.Decision  `json:"decision,omitempty"`
	LastUse  api.ClientUse `json:"last_use,omitzero"`
}

// With returns a copy in which one rule is changed.
func (c ClientRules) With(name string, change func(*ClientRule)) ClientRules {
	changed, rule := ClientRules{}, c[name]
	maps.Copy(changed, c)
	change(&rule)
	changed[name] = rule
	return changed
}

// Refuses says whether a rule is in force.
func (r *Record) Refuses(rule *stock.Rule) bool {
	return r.Clients[rule.Name].Decision != api.Allow
}

// clientUses are those that this worker has yet to put into the record, by the rule's name.
// Its [Load] shows them meanwhile, so whoever asks the workers and then reads the record misses none.
type clientUses struct {
	mu      sync.Mutex
	unsaved map[string]api.ClientUse
	saved   map[string]time.Time // by this process's clock
}

// Refuses implements [stock.Policy]. It never blocks.
func (r *Records) Refuses(rule *stock.Rule, tenant string) bool {
	u := &r.node.clientUses
	u.mu.Lock()
	defer u.mu.Unlock()
	if _, saving := u.unsaved[rule.Name]; !saving && time.Since(u.saved[rule.Name]) > useNotedEvery {
		if u.unsaved == nil {
			u.unsaved, u.saved = map[string]api.ClientUse{}, map[string]time.Time{}
		}
		use := api.ClientUse{Time: time.Now().UTC().Truncate(time.Second), Tenant: tenant}
		u.unsaved[rule.Name] = use
		go r.saveUse(rule.Name, use)
	}
	return r.Current().Refuses(rule)
}

// saveUse returns once the record has this use or a recent one, or the node stops.
func (r *Records) saveUse(name string, use api.ClientUse) {
	for ctx := r.node.ctx; r.trySavingUse(ctx, name, use) != nil; {
		if ctxtime.Sleep(ctx, pollAloneEvery+rand.N(pollEvery)); ctx.Err() != nil {
			return
		}
	}
	u := &r.node.clientUses
	u.mu.Lock()
	defer u.mu.Unlock()
	delete(u.unsaved, name)
	u.saved[name] = time.Now()
}

func (r *Records) trySavingUse(ctx context.Context, name string, use api.ClientUse) error {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	record, err := r.Refresh(ctx)
	if err != nil || use.Time.Sub(record.Clients[name].LastUse.Time).Abs() < useNotedEvery { // as most of a fleet will find
		return err
	}
	_, err = r.Update(ctx, func(record *Record) error {
		record.Clients = record.Clients.With(name, func(rule *ClientRule) { rule.LastUse = use })
		return nil
	})
	return err
}

func (u *clientUses) report() map[string]api.ClientUse {
	u.mu.Lock()
	defer u.mu.Unlock()
	return maps.Clone(u.unsaved)
}
