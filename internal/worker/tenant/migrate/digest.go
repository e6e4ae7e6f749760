package migrate

import (
	"fmt"
	"slices"
)

// A plan that has gone back may get a lost step's name again, with other SQL. So a standing keeps the sum of its steps'
// digests beside its trail. A step's digest never changes, and is 0 if it was added before level 4, so the sums of a tenant
// and of its plan differ only if the tenant took a step that the plan has lost.

func (p *Plan) digestOf(s Standing) (sum versionTag) {
	for i := range p.Steps {
		if s.Has(i) {
			sum += p.Steps[i].Digest
		}
	}
	return sum
}

// digested returns the digest of a standing that has all the steps of an earlier one.
func (p *Plan) digested(before, now Standing) versionTag {
	switch {
	case now.Level == 0:
		return 0
	case before.Level == 0:
		return p.digestOf(now)
	}
	return before.digest + p.digestOf(now) - p.digestOf(before)
}

// differs says whether a tenant has the plan's names, and may have taken other SQL under one of them.
func (p *Plan) differs(at Progress) bool {
	return at.Level > 0 && at.digest != p.digestOf(at.Standing) && !p.exceededBy(at.Standing) && !p.Astray(at)
}

// A file can't carry the sum, since the plan that imports it may have been amended otherwise. So its list has a row for each
// step's digest, which begins as a version tag's does, so that release 0.5.0 ignores it.
const digestRow = versionTagRow + "of %s %08x)"

func (p *Plan) digestRows(s Standing) (rows []string) {
	for i, step := range p.Steps {
		if !s.Has(i) || step.Digest == 0 {
			continue
		}
		rows = append(rows, fmt.Sprintf(digestRow, step.Name, step.Digest))
		switch {
		case step.Rollback == 0 || step.Version == 0: // the first SQL is as good as what it took
		case s.versionTags.has(step.Version):
			rows = append(rows, fmt.Sprintf(digestRow, step.Name, step.Version))
		default: // the plan has forgotten that version, so the row has a tag that is no SQL's
			rows = append(rows, fmt.Sprintf(digestRow, step.Name, step.Rollback))
		}
	}
	return rows
}

// digestsIn returns those that a list has rows for, by their steps' names.
func digestsIn(listed set) map[string][]versionTag {
	digests := map[string][]versionTag{}
	for row := range listed {
		var digest versionTag
		var name string
		if _, err := fmt.Sscanf(row, digestRow, &name, &digest); err == nil {
			digests[name] = append(digests[name], digest)
		}
	}
	return digests
}

// unknownIn says whether a list shows that its file took a step in a version that is neither its first nor its present one.
// Those are the list's digests of it. Only version tags judge a step that began as the file's did, and has been both amended
// and rolled back.
func (s *Step) unknownIn(listed set, digests []versionTag) bool {
	amendedAlike := listed[s.Digest.row()] || listed[s.Version.row()] || s.Version != 0 && s.Rollback != 0 && slices.Contains(digests, s.Digest)
	return s.Digest != 0 && !amendedAlike && slices.ContainsFunc(digests, func(d versionTag) bool { return d != s.Digest && d != s.Version })
}

// whyDiffers names the step, if the timeline still has its commit.
func (p *Plan) whyDiffers(tenant string, at Progress) string {
	const lost = " before its group lost that, as after an old copy of storage, and it may have had other SQL then. "
	entries, end := at.past.entries(), max(at.Level, at.ahead.end())
	for i := max(0, end-maxEntries); i < end; i++ {
		took, byName := p.commitOf(at, i)
		e := slices.IndexFunc(entries, func(e entry) bool { return e.from == took && e.ran != 0 })
		if byName && e > 0 && entries[e].digest-entries[e-1].digest != p.Steps[i].Digest {
			return "it took " + p.Steps[i].Name + lost +
				fmt.Sprintf("To take the present one, run `paddock tenant restore %s --at-txid %d`, which undoes all since, and release it. ", tenant, took-1)
		}
	}
	return "it took one of its migrations" + lost
}
