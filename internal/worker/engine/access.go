package engine

import "paddock/internal/base/rights"

// An access is who sends a request, and what its token allows. A session's temporary triggers, its uncommitted rows and its last
// answer all depend on that, so a stream keeps the one that it was opened with.
type access struct {
	readOnly bool
	rights   rights.Rights
	subject  string
}

func (req *Request) access() access { return access{req.ReadOnly, req.Rights, req.Subject} }
