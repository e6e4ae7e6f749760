package api

// CanStop answers GET /v1/can-stop?target=NAME, for a node or a failure domain.
type CanStop struct {
	OK       bool      `json:"ok"`       // they may all stop now
	Nodes    []string  `json:"nodes"`    // that the name stands for
	Problems []Problem `json:"problems"` // why they may not
}

// Upgrade answers GET /v1/upgrade, and POST /v1/upgrade/finish.
type Upgrade struct {
	Level int `json:"level"` // the cluster's
	// Target is the newest level that any node can run at. While it is above Level, an upgrade is under way.
	Target   int           `json:"target"`
	Blocking []string      `json:"blocking"` // the nodes, backups and clients that keep the level from rising to Target
	Summary  string        `json:"summary"`
	Nodes    []NodeRelease `json:"nodes"`
}

// A NodeRelease is the program that a node runs. One that doesn't answer has only a name and a role.
type NodeRelease struct {
	Name        string `json:"name"`
	Role        string `json:"role"`
	Version     string `json:"version,omitempty"`
	OldestLevel int    `json:"oldest_level,omitempty"` // at which it can run
	NewestLevel int    `json:"newest_level,omitempty"`
	Level       int    `json:"level,omitempty"` // at which it runs
}
