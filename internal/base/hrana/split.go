package hrana

import "paddock/internal/base/jsonstr"

// maxEnvelope is more than a pipeline's answer has apart from its results.
const maxEnvelope = HeadBytes + EndBytes

// A Splitter takes the results out of a pipeline's answer as that passes, in constant memory.
type Splitter struct {
	nesting
	envelope []byte // the answer, with no results in it
}

// Next takes bytes from the front of b, up to the end of a result at most. It returns those of them that belong to a result,
// and whether that has ended.
func (s *Splitter) Next(b []byte) (part []byte, ended bool, rest []byte) {
	const inResults = 2
	from := 0
	for i := 0; i < len(b); i++ {
		if s.inString && !s.escaped && s.depth > inResults {
			if i += jsonstr.PlainRun(b[i:]); i == len(b) {
				break
			}
		}
		before := s.depth
		s.follow(b[i])
		switch {
		case s.depth > inResults:
		case before > inResults:
			return b[from : i+1], true, b[i+1:]
		default:
			from = i + 1
			if min(before, s.depth) < inResults && len(s.envelope) < maxEnvelope {
				s.envelope = append(s.envelope, b[i])
			}
		}
	}
	return b[from:], false, nil
}

// nesting is how deep in its JSON a reader is, who takes a byte at a time.
type nesting struct {
	depth             int
	inString, escaped bool
}

func (s *nesting) follow(c byte) {
	switch {
	case s.escaped:
		s.escaped = false
	case s.inString:
		s.inString, s.escaped = c != '"', c == '\\'
	case c == '"':
		s.inString = true
	case c == '{' || c == '[':
		s.depth++
	case c == '}' || c == ']':
		s.depth--
	}
}

// Baton returns that of an answer which has passed whole. It is empty if the stream is closed.
func (s *Splitter) Baton() []byte { return leadingBaton(s.envelope) }
