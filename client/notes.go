package client

import (
	"regexp"
	"sync"

	"paddock/internal/base/txn"
)

// poolNotes says which switches a pool's connections have changed. Its user may count on those on any connection,
// so each request names them, and is refused if it would do harm without them. A lone [Session] has none, and needs none.
type poolNotes struct {
	mu   sync.Mutex
	open map[*Session]txn.Switch
	lost txn.Switch // with connections that the pool has dropped
}

// others returns the switches of all but one connection.
func (p *poolNotes) others(own *Session) txn.Switch {
	if p == nil {
		return 0
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	all := p.lost
	for s, switches := range p.open {
		if s != own {
			all |= switches
		}
	}
	return all
}

// set records a connection's switches.
func (p *poolNotes) set(s *Session, switches txn.Switch) {
	if p == nil {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.open == nil {
		p.open = map[*Session]txn.Switch{}
	}
	p.open[s] = switches
}

// drop forgets a connection, but not its switches.
func (p *poolNotes) drop(s *Session) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.lost |= p.open[s]
	delete(p.open, s)
}

var (
	namesKeys   = regexp.MustCompile(`(?i)(\b|\\[nrt])foreign_keys`) // in JSON, and not defer_foreign_keys
	namesLegacy = regexp.MustCompile(`(?i)legacy_alter_table`)
	keysOn      = regexp.MustCompile(`(?i)foreign_keys *= *(on|1|true)\b`) // as many programs send on each connection
)

// mayChange returns the switches that a request may have changed, if its outcome is unknown.
func mayChange(request []byte) (switches txn.Switch) {
	if namesKeys.Match(keysOn.ReplaceAll(request, nil)) {
		switches |= txn.KeysOff
	}
	if namesLegacy.Match(request) {
		switches |= txn.LegacyAlter
	}
	return switches
}
