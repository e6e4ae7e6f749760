package health

// A Trouble is a set of reasons why this process can't do its job. While it has any, its vitals and its
// heartbeats say that it is unable.
type Trouble uint32

// The troubles.
const (
	StalledLog   Trouble = 1 << iota // a worker's fsyncs don't end
	Isolated                         // storage answers other workers, but not this one
	WrongStorage                     // the worker's directory belongs to other storage
	NoQuorum                         // a store lacks the peers that it needs to answer a call
	HungDisk                         // some other use of a worker's disk doesn't end

	NoStorage  = Isolated | WrongStorage
	anyTrouble = ^Trouble(0)
)

// Has says whether this process has one of the troubles.
func (t *Table) Has(trouble Trouble) bool { return Trouble(t.troubles.Load())&trouble != 0 }

// SetTrouble says whether this process has one trouble.
func (t *Table) SetTrouble(trouble Trouble, has bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.setTrouble(trouble, has)
}

func (t *Table) setTrouble(trouble Trouble, has bool) {
	if t.Has(trouble) == has {
		return
	}
	if has {
		t.troubles.Or(uint32(trouble))
	} else {
		t.troubles.And(^uint32(trouble))
	}
	v := *t.Vitals()
	v.Unable = t.Has(anyTrouble)
	t.vitals.Store(&v)
}
