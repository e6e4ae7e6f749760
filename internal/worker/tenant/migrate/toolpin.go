package migrate

// A row of another tool's that matches no step may be from before the plan. Or the tool may have gone on, and run a file that
// was edited or renamed before it became a step. So a tenant with a tool's table pins those rows, and any further one holds it.
// The pin is its only even version tag, so that it goes wherever the content goes, and release 0.5.0 keeps it too.

func toolPinOf(strays uint64) versionTag { return versionTag(strays)<<2 | 2 }

// toolPin returns 0 if there is none.
func (s versionTags) toolPin() versionTag {
	for i := range len(s) / 4 {
		if s.at(i)%2 == 0 {
			return s.at(i)
		}
	}
	return 0
}

// firstPin returns a standing's version tags with a pin, if it needs one. A file's list may bring its tenant's. Rows that
// overrun the plan are pinned only if the count didn't come from tables, since otherwise nobody has spoken for them.
func (e evidence) firstPin(s Standing, counted basis) versionTags {
	if !e.hasTool || s.Level == 0 || s.versionTags.toolPin() != 0 {
		return s.versionTags
	}
	switch listed := versionTagsIn(e.listed).toolPin(); {
	case listed != 0:
		return s.versionTags.with(listed)
	case e.tool.Overruns && counted != byCount:
		return s.versionTags.with(toolPinOf(0))
	}
	return s.versionTags.with(toolPinOf(e.tool.Strays))
}

// pinTools is the look at a tenant that has every step.
func (p *Plan) pinTools(q Query, at Progress) (Progress, error) {
	if at.versionTags.toolPin() != 0 {
		return at, nil
	}
	e, err := p.readEvidence(q, at.Standing)
	if err == nil {
		at.versionTags = e.firstPin(at.Standing, at.basis)
	}
	return at, unlessSpoilt(err)
}

// overruling notes which rows an operator's --has was about, if the tenant's SQL may run before its next step does.
func (p *Plan) overruling(e evidence, at Progress) Progress {
	if at.overruled != 0 || at.Level >= min(at.cleared, len(p.Steps)) {
		return at
	}
	if _, due := p.Next(at); !due || p.holder(p.Steps[at.Level].Name, "") != "" {
		at.overruled = e.toolRows()
	}
	return at
}

// toolRows is never 0.
func (e evidence) toolRows() uint32 { return uint32(e.tool.Digest) | 1 }

// wentOn says whether a tool's rows have changed since they were overruled.
func (e evidence) wentOn(at Progress) bool { return at.overruled != 0 && at.overruled != e.toolRows() }
