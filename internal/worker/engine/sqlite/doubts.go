package sqlite

import (
	"errors"
	"slices"
	"time"

	"paddock/internal/base/sqlcall"
	"paddock/internal/base/sqltext"
	"paddock/internal/worker/engine/alter"
	"paddock/internal/worker/engine/sqlite/core"
)

// Stale content is served while it is repaired, but no answer and no constraint may rest on an index that could be wrong.
// Plans do without those. A statement that needs one all the same gets the error of its binding's [Gate].

// A Gate stands before the indexes of stale content.
type Gate interface {
	// Unchecked returns the error for a statement that needs one.
	Unchecked() error
}

// A doubt is how far a tree is out of bounds.
type doubt uint8

const (
	noDoubt  doubt = iota
	noSearch       // a write may keep it up to date
	noWrite        // a search index is to be rebuilt from it
	noUse          // a write would rely on it too, or get past its refill
)

// doubts are by root pages. A nil map stands for noUse of any tree but the schema's.
type doubts struct {
	byRoot    map[uint32]doubt
	avoidable bool // none is of a constraint, or of FTS5
}

// NeedsUnchecked says whether ordinary statements may need an index that could be wrong.
func (s *Schema) NeedsUnchecked() bool { return s.doubts != nil && !s.doubts.avoidable }

func isNeeded(d Definition) bool { return !sqltext.Starts([]byte(d.SQL), "create", "index") }

func doubtsOf(schema []Definition, roots []uint32, fragile, frozen []Definition) *doubts {
	refilling := slices.ContainsFunc(schema, func(d Definition) bool { return d.Name == CopiedRows })
	byName := map[string]doubt{}
	for _, d := range fragile {
		switch name := core.Fold(d.Name); {
		case core.IsVirtual(d.Kind, d.SQL):
			if byName[name+"_idx"] = noSearch; refilling { // only a search for words reads the first
				byName[name+"_content"] = noUse
			}
		case refilling || isNeeded(d):
			byName[name] = noUse
		default:
			byName[name] = noSearch
		}
	}
	for _, search := range frozen {
		byName[core.Fold(search.Name)+"_data"] = noUse
		_, content, _ := alter.VirtualTableOf(search.SQL)
		viewed := slices.ContainsFunc(schema, func(d Definition) bool { return d.Kind == "view" && core.Fold(d.Name) == content })
		for _, d := range schema {
			if name := core.Fold(d.Name); d.Kind == "table" && (viewed || name == content) {
				byName[name] = max(byName[name], noWrite)
			}
		}
	}
	all := &doubts{map[uint32]doubt{}, !slices.ContainsFunc(fragile, isNeeded)}
	for i, d := range schema {
		if how := byName[core.Fold(d.Name)]; how != noDoubt && roots[i] != 0 {
			all.byRoot[roots[i]] = how
		}
	}
	return all
}

func (d *doubts) of(root uint32) doubt {
	if d.byRoot == nil && root > 1 {
		return noUse
	}
	return d.byRoot[root]
}

func (c *Conn) useDoubts(d *doubts) {
	if c.on.Gate == nil {
		d = nil
	}
	if c.doubts == d {
		return
	}
	c.stmts.clear()
	if c.doubts = d; d == nil {
		c.db.SetDoubts(nil)
	} else {
		c.db.SetDoubts((*host)(c))
	}
}

// doubtAll follows a VACUUM, which moves the trees.
func (c *Conn) doubtAll() {
	if c.doubts != nil {
		c.doubts = new(doubts)
	}
}

// blameDoubts follows a statement's run. It may have missed an entry that it was to delete, or met a row that an index would have left out.
func (c *Conn) blameDoubts(s *stmt, err error) error {
	if c.doubts == nil || c.committed {
		return err
	}
	if own, is := errors.AsType[*sqlcall.Error](c.translate(err)); is && !own.Imposed && (own.Code == "SQLITE_CORRUPT" || own.Code == "SQLITE_ERROR" && s.lacksIndex) {
		return c.on.Gate.Unchecked()
	}
	return err
}

func (h *host) Avoids(root uint32) bool {
	avoids := h.doubts.of(root) != noDoubt
	if s := h.guard.running; s != nil && avoids {
		s.lacksIndex = true
	}
	return avoids
}

// maxDetour is how many thousand steps a request's statements may take without their indexes: about a second's.
const maxDetour = 30_000

// limitDetour is called every thousand steps. Past the limit it is better to wait for the index, above all in the write turn.
func (c *Conn) limitDetour() error {
	if c.doubts == nil || !c.stoppable() || !c.guard.running.lacksIndex {
		return nil
	}
	if c.detour++; c.detour == 1 {
		c.detourAt = time.Now()
	}
	if c.detour <= maxDetour && time.Since(c.detourAt) < time.Second { // a step may be slow, as on JSON
		return nil
	}
	return c.fail(c.on.Gate.Unchecked())
}

func (h *host) Admits(root uint32, writes bool) bool {
	how, s := h.doubts.of(root), h.guard.running
	if how == noDoubt || how == noSearch && writes || how == noWrite && !writes || s != nil && s.vacuums { // which copies each index as it is
		return true
	}
	return (*Conn)(h).fail(h.on.Gate.Unchecked()) == nil
}
