package history

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"
)

// A noted fault is one that somebody else injected, with its times by the clients' clock.
type noted struct {
	Kind      string    `json:"kind"`
	Victims   []string  `json:"victims"`
	Silences  bool      `json:"silences"`
	Compound  bool      `json:"compound"`
	Began     time.Time `json:"began"`
	Healed    time.Time `json:"healed"`
	Redundant time.Time `json:"redundant"`
}

// Explain puts the faults that were noted, as JSON lines, in place of the history's [External] one.
func (h *History) Explain(notes io.Reader) error {
	if !slices.ContainsFunc(h.Faults, func(f Fault) bool { return f.Kind == External }) {
		return errors.New("the run was not made with --faults external, so it knows its faults")
	}
	lines := json.NewDecoder(notes)
	lines.DisallowUnknownFields()
	var faults []Fault
	for {
		var n noted
		switch err := lines.Decode(&n); {
		case errors.Is(err, io.EOF):
			h.Faults = faults
			return nil
		case err != nil:
			return fmt.Errorf("fault %d: %w", len(faults)+1, err)
		case n.Began.Before(h.Run.Started) || n.Healed.Before(n.Began) || n.Redundant.Before(n.Healed):
			return fmt.Errorf("fault %d needs the times began, healed and redundant, in that order, from %s on",
				len(faults)+1, h.Run.Started.Format(time.RFC3339Nano))
		}
		faults = append(faults, Fault{
			Kind: n.Kind, Victims: n.Victims, Silences: n.Silences, Compound: n.Compound, Foreign: true, Skews: true,
			Start: n.Began.Sub(h.Run.Started), End: n.Redundant.Sub(h.Run.Started), Repair: n.Redundant.Sub(n.Healed),
		})
	}
}
