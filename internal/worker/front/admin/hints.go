package admin

import (
	"slices"

	"paddock/api"
)

func (s survey) hints() []api.Problem {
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
