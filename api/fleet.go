package api

import "time"

// A node's roles.
const (
	RoleWorker      = "worker"
	RoleStore       = "store"
	RoleCoordinator = "coordinator"
)

// A node's states.
const (
	NodeUp         = "up"
	NodeCatchingUp = "catching-up"
	NodeSlow       = "slow" // a worker that has given its tenants to faster ones
	NodeDraining   = "draining"
	NodeDrained    = "drained"
	NodeDown       = "down"
)

// A NodeList answers GET /v1/nodes.
type NodeList struct {
	Nodes []Node `json:"nodes"`
}

// A Node is one process of the cluster, with the load that it last reported.
type Node struct {
	Name        string      `json:"name"`
	Role        string      `json:"role"`
	State       string      `json:"state"`
	Slow        string      `json:"slow,omitempty"`    // why it is far slower than its peers, if it is
	Trouble     string      `json:"trouble,omitempty"` // why a store is catching up, if waiting won't end that
	Version     string      `json:"version,omitempty"` // of its program, unless it is down
	URL         string      `json:"url"`
	Domain      string      `json:"domain"`
	OpenTenants int         `json:"open_tenants"`
	StandingBy  int         `json:"standing_by"`
	CommitsPerS float64     `json:"commits_per_s"`
	P50MS       float64     `json:"p50_ms"` // of the SQL requests that it received lately
	P99MS       float64     `json:"p99_ms"`
	CPUSeconds  float64     `json:"cpu_seconds"` // used since the process started
	CPUCores    float64     `json:"cpu_cores"`   // in use lately
	Repairing   int         `json:"repairing"`   // tenants that lack a standby
	Moving      int         `json:"moving"`      // tenants that it is handing over
	Hottest     []HotTenant `json:"hottest,omitempty"`
	Loans       Loans       `json:"loans,omitzero"`
}

// Loans counts the transactions that a writer has lent to standbys in their callers' zones, since its process started.
type Loans struct {
	Lent     int64 `json:"lent"`
	Recalled int64 `json:"recalled"` // that it asked back
	Lost     int64 `json:"lost"`     // that were rolled back, nearly always because their borrower failed
}

// A HotTenant is one of a worker's busiest tenants.
type HotTenant struct {
	Name        string  `json:"name"`
	CommitsPerS float64 `json:"commits_per_s"`
}

// RemoveNode is the optional body of POST /v1/nodes/{node}/remove. If the node may hold the last
// copy of some commits, the call is refused with [WouldLoseData], naming the tenants, unless
// AcceptLoss is set.
type RemoveNode struct {
	AcceptLoss bool `json:"accept_loss,omitempty"`
}

// Status answers GET /v1/status.
type Status struct {
	Redundant bool      `json:"redundant"` // any one more node may fail
	Summary   string    `json:"summary"`
	Problems  []Problem `json:"problems"`
	// Hints are ways to serve tenants better. They are no faults.
	Hints []Problem `json:"hints,omitempty"`
	// ZoneRedundant says that any one whole zone may fail now, and ZoneSummary why or why not.
	ZoneRedundant bool   `json:"zone_redundant"`
	ZoneSummary   string `json:"zone_summary"`
	// LastBackup is when the latest backup began that has finished. It is zero if there is none.
	LastBackup time.Time `json:"last_backup,omitzero"`
	// BackupLag is set while a continuous backup follows the cluster, or should.
	BackupLag *BackupLag `json:"backup_lag,omitempty"`
	// Encryption has the groups that are encrypted, and KeyBackups the copies of their keys.
	Encryption []GroupEncryption `json:"encryption,omitempty"`
	KeyBackups []KeyBackup       `json:"key_backups,omitempty"`
	// EarlierKeys has the master keys that rotations have left, the latest last.
	EarlierKeys []EarlierKey `json:"earlier_keys,omitempty"`
}

// A Problem is something that is wrong, or is being repaired.
type Problem struct {
	What string `json:"what"`
	Do   string `json:"do"` // what the operator should do about it
	// Tenants has all those that can't be served, or are being repaired, for this reason. What names only the first few.
	Tenants []string `json:"tenants,omitempty"`
}

// Time answers GET /v1/time.
type Time struct {
	Time    time.Time `json:"time"`
	InDoubt bool      `json:"in_doubt,omitempty"` // no two machines agree on it
	Cluster string    `json:"cluster,omitempty"`  // a hash of its id
}

// Settings is the body and the answer of PUT /v1/settings, and the answer of GET.
type Settings struct {
	RetentionS int64 `json:"retention_s"` // how far back a tenant can be forked or restored
	// Concurrent is [Limits.Concurrent] for every tenant, unless it or its group says otherwise. A PUT that leaves it out
	// keeps it, and one that has it may leave out the retention.
	Concurrent *bool `json:"concurrent,omitempty"`
	// CommitDisks is how many workers' disks a commit waits for: 2, or 3 so that tenants go on after a power cut from which
	// one of their workers doesn't return. A PUT treats it as it does Concurrent.
	CommitDisks int `json:"commit_disks,omitempty"`
}

// StoreGroup is the body of POST /v1/store-groups, which adds three or six running stores to the cluster. The first three hold the files.
type StoreGroup struct {
	Stores []string `json:"stores"`
}

// The states of a group of stores.
const (
	GroupServing  = "serving"
	GroupMoving   = "moving" // it is gaining or losing tenants
	GroupDraining = "draining"
	GroupDrained  = "drained"
)

// StoreGroupInfo describes one group. Tenants are divided evenly among 4,096 slots.
type StoreGroupInfo struct {
	Stores      []string `json:"stores"`
	State       string   `json:"state"`
	Weight      int      `json:"weight"`
	Slots       int      `json:"slots"`
	TargetSlots int      `json:"target_slots"` // that it will have once all moves are done
	UsedBytes   int64    `json:"used_bytes"`   // on each store that holds files
	FreeBytes   int64    `json:"free_bytes"`   // on the fullest of those
}

// StoreGroupList is the answer to GET /v1/store-groups.
type StoreGroupList struct {
	Groups []StoreGroupInfo `json:"groups"`
}

// StoreGroupWeight is the body of PUT /v1/store-groups/{store}/weight.
type StoreGroupWeight struct {
	Weight int `json:"weight"`
}
