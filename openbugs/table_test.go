//go:build long

package openbugs

// A bug's name is that of its entry in journal/bugs, and with underscores that of its case.
type bug struct {
	name    string
	shows   frequency
	cores   int
	seconds int // roughly, so that the longest start first
}

type frequency int

const (
	always    frequency = iota
	sometimes           // it is a race, or a matter of timing or load, so a run that misses it is only reported
)

var open = []bug{
	{"abandoned-transactions-refuse-writes", always, 1, 15},
	{"libsql-sync-of-busy-tenant-never-ends", always, 1, 8},
	{"overload-harms-light-tenants", sometimes, 4, 45},
	{"stop-fails-socket-call-on-its-way", always, 1, 5},
}

// untested are the open bugs that have no case, with the reason.
var untested = map[string]string{
	"long-runs-stall":                 "it needs twelve minutes of load on eight cores",
	"lagging-machines-stall-tenants":  "it was seen only on fleets of many machines",
	"silent-zone-overloads-survivors": "it was seen only on 30 busy machines",
	"heavy-work-passes-memory":        "it was seen only in a minute of heavy load on six cores",
}
