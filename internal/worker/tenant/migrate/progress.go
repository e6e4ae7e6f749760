package migrate

import (
	"math"

	"paddock/api"
	"paddock/internal/base/lease"
	"paddock/internal/base/wire"
)

// maxFailure bounds the error that a head keeps.
const maxFailure = 400

// Progress is how far one tenant has come. It is part of the tenant's settings, which its own SQL
// can't change, and every change to it is a record in the log.
type Progress struct {
	// Level is how many of the plan's first steps it has taken, at least. The list in its database may
	// raise the level, and never lowers it.
	Level   int    `json:"level"`
	Failure string `json:"failure,omitempty"` // why the next one failed
	Attempt uint64 `json:"attempt,omitempty"` // the Step.Attempt that failed

	// Hold says why the tenant takes no step until an operator releases it. It ends by itself if the
	// tenant turns out to have the first Until steps.
	Hold  api.Hold `json:"hold,omitempty"`
	Until int      `json:"until,omitempty"`

	// Mirrored marks a level that release 0.1.0 wrote. It only mirrored the list, and may be from
	// before a restore.
	Mirrored bool `json:"mirrored,omitempty"`

	// Commits has the txids at which it took its last steps, the latest first, and 0 where that isn't known.
	Commits [8]lease.TXID `json:"commits,omitzero"`
}

// Took returns to, the progress after one more step, with that step's txid.
func (at Progress) Took(to Progress, txid lease.TXID) Progress {
	to.Commits[0] = txid
	copy(to.Commits[1:], at.Commits[:])
	return to
}

// TookAt returns the txid at which the tenant took a step that it has, or 0 if that isn't known.
func (at Progress) TookAt(step int) lease.TXID {
	if back := at.Level - 1 - step; back < len(at.Commits) {
		return at.Commits[back]
	}
	return 0
}

// OfCopy returns the progress of a new tenant with the same content, whose txids start again.
func (at Progress) OfCopy() Progress {
	clear(at.Commits[:])
	return at
}

// Fail returns the progress of a tenant on which step, its next, has failed.
func (at Progress) Fail(step Step, why string) Progress {
	at.Failure, at.Attempt = why[:min(len(why), maxFailure)], step.Attempt
	return at
}

// Reach returns the progress of a tenant that is known to have so many steps.
func (at Progress) Reach(level int) Progress {
	if level > at.Level {
		at = Progress{Level: level, Hold: at.Hold, Until: at.Until}
	}
	if at.Level >= at.Until {
		at.Hold, at.Until = "", 0
	}
	return at
}

// held returns at, held while it has fewer than so many steps.
func (at Progress) held(why api.Hold, until int) Progress {
	at.Hold, at.Until = why, max(at.Until, until)
	return at.Reach(0)
}

// Rewound returns the progress of content from the past of a tenant. Only its list can say what it
// has, and it is held unless that is all that the tenant has or is due.
func (p *Plan) Rewound(at Progress, why api.Hold) Progress {
	return Progress{}.held(why, max(at.Level, at.Until, len(p.Released())))
}

// Imported returns the progress of an imported database that has the steps up to the named one.
// With no name it is held, unless it turns out to be empty or to list some.
func (p *Plan) Imported(has string) (Progress, error) {
	if has == "" {
		return Progress{}.held(api.HeldImport, len(p.Steps)), nil
	}
	return p.Release(Progress{}, has)
}

// Release ends a tenant's hold. The operator may say that it has the steps up to the named one, and
// must say so if nothing else does.
func (p *Plan) Release(at Progress, has string) (Progress, error) {
	level := 0
	switch has {
	case "":
		if at.Hold != "" && at.Level == 0 {
			return at, api.Errorf(api.Conflict, "the tenant lists no migration as taken, so say which is the last that it has, "+
				"with --has NAME; or --has %s, and it takes them all", api.HasNone)
		}
	case api.HasNone:
	default:
		i, err := p.index(has)
		if err != nil {
			return at, err
		}
		level = i + 1
	}
	at.Hold, at.Until = "", 0
	return at.Reach(level), nil
}

// Skipping returns the progress of a tenant that is about to list the named step without running it.
// One that had this step may have the next too, so it stops there.
func (p *Plan) Skipping(at Progress, name string) Progress {
	if at.Hold != "" || at.Level < len(p.Steps) && p.Steps[at.Level].Name == name {
		return at.held(api.HeldSkip, len(p.Released()))
	}
	return at
}

// reconcile returns a tenant's progress, given which steps its database shows as taken.
func (p *Plan) reconcile(at Progress, shows func(Step) bool, empty bool) Progress {
	level := at.Level
	if at.Mirrored {
		level = 0
	}
	for level < len(p.Steps) && shows(p.Steps[level]) {
		level++
	}
	if level < min(at.Level, len(p.Steps)) {
		return Progress{Level: level}.held(api.HeldUnlisted, at.Level)
	}
	if at.Hold == api.HeldImport && (level > 0 || empty) {
		at.Until = 0
	}
	return at.Reach(level)
}

// Append encodes the progress onto b.
func (at Progress) Append(b []byte) []byte {
	b = wire.Uint(wire.Bytes(wire.Len(b, at.Level), at.Failure), at.Attempt)
	b = wire.Bool(wire.Len(wire.Bytes(b, at.Hold), at.Until), at.Mirrored)
	for _, txid := range at.Commits {
		b = wire.Uint(b, txid)
		if txid == 0 {
			break
		}
	}
	return b
}

// ReadProgress decodes what [Progress.Append] wrote.
func ReadProgress(r *wire.Reader) Progress {
	at := ReadMirror(r)
	at.Hold, at.Until, at.Mirrored = api.Hold(r.Text()), readLevel(r), r.Bool()
	for i := range at.Commits {
		at.Commits[i] = lease.TXID(r.Uint())
		if at.Commits[i] == 0 {
			break
		}
	}
	return at
}

// ReadMirror decodes the progress as release 0.1.0 wrote it.
func ReadMirror(r *wire.Reader) Progress {
	at := Progress{Level: readLevel(r), Failure: r.Text(), Attempt: r.Uint()}
	at.Mirrored = at.Level > 0
	return at
}

func readLevel(r *wire.Reader) int { return int(min(r.Uint(), math.MaxInt32)) }
