package admin

import (
	"context"
	"strings"

	"paddock/api"
	"paddock/internal/base/stock"
	"paddock/internal/cluster"
)

// Clients lists the rules that refuse particular clients.
func (f *Fleet) Clients(ctx context.Context) (api.ClientList, error) {
	loads := f.loads(ctx)
	record, err := read(ctx, f.Records.Refresh)
	if err != nil {
		return api.ClientList{}, err
	}
	return api.ClientList{Clients: clientRules(record, loads)}, nil
}

// DecideClient lifts a rule, or puts it in force.
func (f *Fleet) DecideClient(ctx context.Context, name string, wanted api.ClientDecision) (rule api.ClientRule, _ error) {
	known := stock.Named(name)
	if known == nil {
		var names []string
		for _, r := range stock.Rules {
			names = append(names, r.Name)
		}
		return rule, api.Errorf(api.NotFound, "Paddock refuses no client named %s: the names are %s", name, strings.Join(names, ", "))
	}
	if wanted.Decision != api.Allow && wanted.Decision != api.Refuse {
		return rule, api.Errorf(api.BadRequest, `"decision" must be %q or %q`, api.Allow, api.Refuse)
	}
	err := f.order(ctx, func(r *cluster.Record) error {
		r.Clients = r.Clients.With(name, func(c *cluster.ClientRule) { c.Decision = wanted.Decision })
		rule = clientRule(known, r, nil)
		return nil
	})
	return rule, err
}

// clientRules misses no use if the record was read after the loads.
func clientRules(record *cluster.Record, loads map[string]cluster.Load) (rules []api.ClientRule) {
	for _, r := range stock.Rules {
		rules = append(rules, clientRule(r, record, loads))
	}
	return rules
}

func clientRule(r *stock.Rule, record *cluster.Record, loads map[string]cluster.Load) api.ClientRule {
	stored := record.Clients[r.Name]
	for _, load := range loads {
		if use := load.ClientUses[r.Name]; use.Time.After(stored.LastUse.Time) {
			stored.LastUse = use
		}
	}
	return api.ClientRule{Name: r.Name, Covers: r.Covers, Fault: r.Fault, Decision: stored.Decision, Refused: record.Refuses(r), LastUse: stored.LastUse}
}
