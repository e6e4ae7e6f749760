package admin

import (
	"slices"

	"paddock/api"
)

func (s survey) hints() []api.Problem { return append(s.contention(), s.lostOwnFiles()...) }

// lostOwnFiles are no problem, since no step could clear it. Any tenants that need them are one.
func (s survey) lostOwnFiles() (hints []api.Problem) {
	for _, node := range s.stores {
		if node.LostOwn != "" {
			hints = append(hints, api.Problem{
				What: "Store " + node.Name + ": " + node.LostOwn + ".",
				Do: "Its log names each. Bring back a store's packs if you can. If not, read those hours of the audit log with `paddock backup audit`, " +
					"and create no tenant from a template that is named.",
			})
		}
	}
	return hints
}

func (s survey) contention() []api.Problem {
	var contended []string
	for _, load := range s.loads {
		contended = append(contended, load.Contended...)
	}
	if len(contended) == 0 {
		return nil
	}
	slices.Sort(contended)
	return []api.Problem{{
		What: "Tenants whose transactions are waiting for each other, since only one writes at a time: " + names(contended) + ".",
		Do: "If your application runs a transaction again after SQLITE_BUSY, let them run side by side: `paddock tenant limits " +
			contended[0] + " --concurrent`, or `paddock concurrent on` for all tenants.",
	}}
}
