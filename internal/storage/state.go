package storage

import (
	"fmt"
	"strings"

	"paddock/internal/base/fault"
	"paddock/internal/base/lease"
	"paddock/internal/base/wire"
)

// Admits says whether a write that carries lease number n gets past the fence.
func (s State) Admits(n lease.Number) bool { return n >= s.Promised || fault.Off(fault.StoreFence) }

// Asleep says whether the name has a cold tenant, which nobody has claimed since.
func (s State) Asleep() bool { return s.Head.Exists() && s.Head.Cold() && s.Promised <= s.Head.Lease }

// Claim returns the state after a claim of n, and whether the claim is allowed.
func (s State) Claim(n lease.Number) (State, bool) {
	if n <= s.Promised {
		return s, false
	}
	s.Promised = n
	return s, true
}

// Publish returns the state after a publish of head, and whether the publish is allowed.
func (s State) Publish(head lease.Head) (State, bool) {
	if !s.Admits(head.Lease) {
		return s, false
	}
	if fault.Off(fault.StoreFence) {
		s.Head = lease.Head{} // storage with no fence keeps whatever was written last
	}
	return s.Merge(State{Promised: head.Lease, Head: head}), true
}

// Reopen returns the state after [Heads.Reopen], and whether that is allowed.
func (s State) Reopen(cold lease.Version, head lease.Head) (State, bool) {
	free := s.Head.Version == cold && s.Promised < head.Lease
	repeated := s.Head.Lease == head.Lease && !s.Head.Cold() && s.Head.Members[0] == head.Members[0]
	if !free && !repeated && !fault.Off(fault.T7) {
		return s, false
	}
	return s.Publish(head)
}

// Merge returns the higher promise and the later head of the two states.
func (s State) Merge(o State) State {
	s.Promised = max(s.Promised, o.Promised)
	if o.Head.Compare(s.Head.Version) > 0 {
		s.Head = o.Head
	}
	return s
}

// CheckFile returns an error unless storage can hold a file of this name and size.
func CheckFile(file string, size int) error {
	foreign := func(c rune) bool { return (c < 'a' || c > 'z') && (c < '0' || c > '9') && c != '-' && c != '.' }
	if file == "" || len(file) > 128 || file[0] == '.' || strings.ContainsFunc(file, foreign) {
		return fmt.Errorf("file name %q is not 1 to 128 of a-z, 0-9, '-' and '.', with no dot first", file)
	}
	if size > MaxFile {
		return fmt.Errorf("file %s has %d bytes, and the limit is %d", file, size, MaxFile)
	}
	return nil
}

// Append encodes the state onto b.
func (s State) Append(b []byte) []byte {
	b = wire.Bool(wire.Uint(b, s.Promised), s.Head.Lease != 0)
	if s.Head.Lease != 0 {
		b = s.Head.Append(b)
	}
	return b
}

// ReadState decodes what [State.Append] wrote.
func ReadState(r *wire.Reader) State {
	s := State{Promised: lease.Number(r.Uint())}
	if r.Bool() {
		if s.Head = lease.ReadHead(r); s.Head.Lease == 0 { // or damage would pass for a name that has no head
			r.Fail(wire.ErrMalformed)
		}
	}
	return s
}
