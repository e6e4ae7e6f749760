package notices

import "paddock/internal/base/wire"

const messageFormat = 1

// A question asks a worker for the entries of its ledger after a stamp. Those that it notes afterwards will be after upTo.
type question struct {
	part        part
	since, upTo stamp
}

func (q question) encode() []byte {
	return wire.Uint(wire.Uint(q.part.append([]byte{messageFormat}), q.since), q.upTo)
}

func decodeQuestion(b []byte) (question, error) {
	r := wire.NewReader(b)
	r.Version("a call for notices", messageFormat)
	return question{readPart(r), stamp(r.Uint()), stamp(r.Uint())}, r.Close()
}

// A page answers a question.
type page struct {
	entries []entry // oldest first
	more    bool
	clock   stamp
	report  // from the worker that takes the census
}

// A report says how far the census has come.
type report struct {
	published stamp
	fresh     bool // it has gone over all the heads since it last lay idle, or found a ledger lost
}

func (p *page) encode() []byte {
	b := wire.Bool(wire.Uint(wire.Uint(wire.Bool([]byte{messageFormat}, p.more), p.clock), p.published), p.fresh)
	for _, e := range p.entries {
		b = e.append(b)
	}
	return b
}

func decodePage(b []byte) (_ *page, err error) {
	r := wire.NewReader(b)
	r.Version("a page of notices", messageFormat)
	p := &page{more: r.Bool(), clock: stamp(r.Uint()), report: report{stamp(r.Uint()), r.Bool()}}
	if p.entries, err = readEntries(r, false); err != nil {
		return nil, err
	}
	return p, nil
}
