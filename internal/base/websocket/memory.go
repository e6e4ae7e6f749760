package websocket

import "sync"

// Memory is what the sockets of one server share for their streams, stored SQL, requests and unread answers.
// A tenant may hold as much of it as it leaves free. It is safe for concurrent use.
type Memory struct {
	mu    sync.Mutex
	free  int
	held  map[string]int   // by owner
	texts map[string]*text // by their JSON
}

// NewMemory returns a Memory of so many bytes.
func NewMemory(size int) *Memory {
	return &Memory{free: size, held: map[string]int{}, texts: map[string]*text{}}
}

// change adds to what an owner holds, unless that would be more than its share.
func (m *Memory) change(owner string, bytes int) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	held := m.held[owner] + bytes
	if bytes > 0 && held > m.free-bytes {
		return false
	}
	if m.held[owner], m.free = held, m.free-bytes; held == 0 {
		delete(m.held, owner)
	}
	return true
}

// A text is stored SQL. An application stores the same on the socket of each of its tenants, so they share one copy.
// Each socket counts it in full, and what that overstates is added to the free memory.
type text struct {
	json  string
	users int // guarded by the Memory's mutex
}

func (m *Memory) share(json []byte) *text {
	m.mu.Lock()
	defer m.mu.Unlock()
	t := m.texts[string(json)]
	if t == nil {
		t = &text{json: string(json)}
		m.texts[t.json] = t
	} else {
		m.free += len(json)
	}
	t.users++
	return t
}

func (m *Memory) drop(t *text) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if t.users--; t.users == 0 {
		delete(m.texts, t.json)
	} else {
		m.free -= len(t.json)
	}
}
