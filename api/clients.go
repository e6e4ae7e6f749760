package api

import "time"

// A ClientList answers GET /v1/clients.
type ClientList struct {
	Clients []ClientRule `json:"clients"`
}

// A ClientRule refuses a client, or some of its calls, that may lose data or answer wrongly with no error.
type ClientRule struct {
	Name     string    `json:"name"`
	Covers   string    `json:"covers"`
	Fault    string    `json:"fault"`              // what the client gets wrong
	Decision Decision  `json:"decision,omitempty"` // empty until an operator makes one
	Refused  bool      `json:"refused"`            // at present
	LastUse  ClientUse `json:"last_use,omitzero"`  // to within two hours, whether it was refused or not
}

// A ClientUse is a call that a rule covers.
type ClientUse struct {
	Time   time.Time `json:"time"`
	Tenant string    `json:"tenant"`
}

// A Decision is an operator's, on a [ClientRule].
type Decision string

// The decisions.
const (
	Allow  Decision = "allow"
	Refuse Decision = "refuse"
)

// A ClientDecision is the body of PUT /v1/clients/NAME.
type ClientDecision struct {
	Decision Decision `json:"decision"`
}
