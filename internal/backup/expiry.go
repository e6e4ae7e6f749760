package backup

import (
	"maps"
	"slices"
	"time"
)

// A copy has only the history that its tenant had. So a commit that expires before a snapshot has it would leave the backup with no prune.

// savedHistory says up to when snapshots and asides have the commits that were copied.
type savedHistory struct {
	until  time.Time
	missed []string
	asides map[string]time.Time
}

// snapshot notes the place's latest.
func (h *savedHistory) snapshot(s *Snapshot) {
	h.until, h.missed = s.Time, s.Missed
	maps.DeleteFunc(h.asides, func(_ string, until time.Time) bool { return until.Before(s.Time) })
}

func (h *savedHistory) aside(e entry) {
	if h.asides == nil {
		h.asides = map[string]time.Time{}
	}
	h.asides[e.Name] = e.asOf()
}

// outrunBy says whether a copy's history begins after all that is saved.
func (h *savedHistory) outrunBy(e entry) bool {
	oldest := e.manifest().Oldest
	begins := time.UnixMicro(oldest.Time.Latest)
	_, missed := slices.BinarySearch(h.missed, e.Name)
	return oldest.Number > 0 && (missed || begins.After(h.until)) && begins.After(h.asides[e.Name])
}

// expires says whether was has history that neither is nor anything saved has.
func (h *savedHistory) expires(is, was entry) bool {
	return was.Name != "" && h.outrunBy(is) && is.manifest().Oldest.Number > was.manifest().Oldest.Number
}

// outrunIn returns the names in a batch whose copies may expire something.
func (h *savedHistory) outrunIn(batch map[string]piece) (names []string) {
	for name, p := range batch {
		if p.Head == nil {
			continue
		}
		if e, err := newEntry(p.row); err == nil && h.outrunBy(e) {
			names = append(names, name)
		}
	}
	return names
}
