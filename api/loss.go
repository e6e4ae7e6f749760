package api

// AcceptLoss is the body of POST /v1/accept-loss. It names tenants, or else sets All. Those that wait
// for a lost directory or head go on with what is left of them. The others are left as they are.
type AcceptLoss struct {
	Tenants []string `json:"tenants,omitempty"`
	All     bool     `json:"all,omitempty"`
	// Stores, which goes alone, lets each group of stores that waits for two directories go on with what the third has.
	Stores bool `json:"stores,omitempty"`
}

// AcceptedLoss answers POST /v1/accept-loss.
type AcceptedLoss struct {
	Tenants []string `json:"tenants"`          // that waited, and may now lack their latest commits
	Stores  []string `json:"stores,omitempty"` // whose former directories were given up
}
