package migrate

import (
	"slices"

	"paddock/api"
	"paddock/internal/base/lease"
)

// maxEntries bounds a timeline, which every head carries. What came before the first entry of a full one is forgotten.
const maxEntries = 128

// A timeline has each standing that a tenant has had, oldest first. It stays encoded, so that settings can be
// compared and shared. An empty one stands for the zero standing since txid 0.
type timeline string

// An entry is the standing from one txid until the next entry's.
type entry struct {
	Standing
	from lease.TXID

	ran      int  // if that commit ran a step, its index and one
	restored bool // that commit brought back the content of source
	source   lease.TXID
}

// unknown is the standing of an earlier release's content, which only its tables can speak for, though they may have lost rows.
var unknown = Standing{unsure: true}

// forgotten is the standing of content whose entry has been dropped. Its SQL may have added rows to any of its tables
// while they didn't count, so only an operator can speak for it.
var forgotten = Standing{unsure: true, pin: lostPin}

// doubted returns the timeline of a tenant that turns out to have more than was counted. Nobody knows since when.
func (t timeline) doubted() timeline {
	entries := t.entries()
	for i := range entries {
		entries[i].unsure = true
	}
	return timelineOf(entries)
}

// listed says whether the tenant's list has had all that is counted. It may not since an operator has spoken, until a step runs.
func (t timeline) listed() bool {
	entries := t.entries()
	for _, e := range slices.Backward(entries) {
		if e.unsure || e.ran > 0 {
			return !e.unsure
		}
	}
	return entries[0].Level == 0 || entries[0].basis != byList
}

// renumbered returns the timeline of a tenant whose steps have had other indexes. Only a trail still says which one a commit ran.
func (t timeline) renumbered() timeline {
	entries := t.entries()
	for i := range entries {
		if entries[i].trail == 0 {
			entries[i].ran = 0
		}
	}
	return timelineOf(entries)
}

// upTo returns the entries that begin at or before txid.
func upTo(entries []entry, txid lease.TXID) []entry {
	if i := slices.IndexFunc(entries, func(e entry) bool { return e.from > txid }); i >= 0 {
		return entries[:i]
	}
	return entries
}

// remembered returns the standing as its timeline keeps it. The hold after a skip stands for a doubt, which a
// restore to that time must bring back.
func (at Progress) remembered() Standing {
	at.unsure = at.unsure || at.Held() == api.HeldSkip
	at.unvouched = at.Frozen()
	return at.Standing
}

func (at Progress) with(e entry) Progress {
	e.Standing = at.remembered()
	entries := append(at.past.entries(), e)
	at.past = timelineOf(entries[max(0, len(entries)-maxEntries):])
	return at
}

// Dated says whether the timeline ends with the present standing.
func (at Progress) Dated() bool {
	entries := at.past.entries()
	return entries[len(entries)-1].Standing == at.remembered()
}

// Since returns the progress to log at txid, in a record that neither runs a step nor restores.
func (at Progress) Since(txid lease.TXID) Progress {
	if at.Dated() {
		return at
	}
	return at.with(entry{from: txid})
}

// Took returns the progress to log at txid, with the changes of the tenant's next step.
func (at Progress) Took(txid lease.TXID) Progress {
	at.basis = byCount
	return at.reach(at.Level + 1).with(entry{from: txid, ran: at.Level + 1})
}

// Restore returns the progress to log at txid, with the content of source. at is from [Plan.Rewound].
func (at Progress) Restore(source, txid lease.TXID) Progress {
	return at.with(entry{from: txid, restored: true, source: source})
}

// OfCopy returns the progress of a new tenant with the same content, whose txids start again.
func (at Progress) OfCopy() Progress {
	at.past = timelineOf([]entry{{Standing: at.remembered()}})
	return at
}

// TookAt returns the txid at which the tenant's present content took a step, or 0 if it never ran on this
// tenant or that is no longer known. It follows restores back to their sources.
func (p *Plan) TookAt(at Progress, step int) lease.TXID {
	txid, _ := p.commitOf(at, step)
	return txid
}

// commitOf is [Plan.TookAt], and also says whether the timeline has the step's name.
func (p *Plan) commitOf(at Progress, step int) (_ lease.TXID, byName bool) {
	for entries := at.past.entries(); len(entries) > 0; {
		last, before := entries[len(entries)-1], entry{}
		if entries = entries[:len(entries)-1]; len(entries) > 0 {
			before = entries[len(entries)-1]
		}
		switch ran, byName := p.ran(step, before.Standing, last); {
		case ran:
			return last.from, byName
		case !last.Has(step) && !p.diverges(last.Standing):
			return 0, false
		case last.restored:
			entries = upTo(entries, last.source)
		}
	}
	return 0, false
}

// Rewound returns the progress of the content that a tenant had at txid. It is held unless that has all that the
// tenant has or is due.
func (p *Plan) Rewound(at Progress, txid lease.TXID, why api.Hold) Progress {
	then := Progress{Standing: unknown, past: at.past}
	all := at.past.entries()
	if entries := upTo(all, txid); len(entries) > 0 {
		then.Standing = entries[len(entries)-1].Standing
	} else if len(all) >= maxEntries {
		then.Standing = forgotten
	}
	then.versionTags = p.abandoned(then.Standing, txid, at)
	until := max(at.Level, at.until, at.ahead.end(), len(p.Released()))
	if then.unsure && then.Standing != unknown || then.origin.doubtful() { // of its next step, even if that is paused
		until = max(until, min(then.Level+1, len(p.Steps)))
	}
	return then.held(why, until)
}

// Restores returns the source of each restore that the timeline still has, by the txid of its commit.
func (at Progress) Restores() map[lease.TXID]lease.TXID {
	sources := map[lease.TXID]lease.TXID{}
	for _, e := range at.past.entries() {
		if e.restored {
			sources[e.from] = e.source
		}
	}
	return sources
}

// LastRestore returns the txid of the latest of those, or 0.
func (at Progress) LastRestore() (txid lease.TXID) {
	for _, e := range at.past.entries() {
		if e.restored {
			txid = e.from
		}
	}
	return txid
}
