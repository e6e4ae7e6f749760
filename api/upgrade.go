package api

// CanStop answers GET /v1/can-stop?target=NAME, for a node or a failure domain.
type CanStop struct {
	OK       bool      `json:"ok"`       // they may all stop now
	Nodes    []string  `json:"nodes"`    // that the name stands for
	Problems []Problem `json:"problems"` // why they may not
}
