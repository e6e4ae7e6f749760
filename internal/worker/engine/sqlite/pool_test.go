package sqlite

import (
	"testing"
	"time"
)

func take(t *testing.T, p *Pool, pages Pages, stays bool) *Conn {
	t.Helper()
	schema, err := ReadSchema(t.Context(), pages)
	if err != nil {
		t.Fatal(err)
	}
	c, err := p.Get(Binding{Ctx: t.Context(), Pages: pages, Stays: stays}, schema)
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func TestATransactionLeavesOtherRequestsTheirConnection(t *testing.T) {
	t.Parallel()
	p, file := NewPool(t.TempDir(), 1<<30), fileOf(t, `CREATE TABLE t(a)`)
	defer p.Resize(0)
	warm := take(t, p, file, false)
	p.Put(warm)
	held, next := take(t, p, file, true), take(t, p, file, false)
	if held == warm || next != warm {
		t.Error("the transaction took the connection that was in use")
	}
	p.Put(held)
	p.Put(next)
}

func TestTheConnectionThatIsIdleLongestGoesFirstWhateverItsClass(t *testing.T) {
	t.Parallel()
	p, file := NewPool(t.TempDir(), 1<<30), fileOf(t, `CREATE TABLE t(a)`)
	defer p.Resize(0)
	conns := []*Conn{take(t, p, file, false), take(t, p, file, true), take(t, p, file, false), take(t, p, file, true)}
	for _, c := range conns {
		p.Put(c)
		time.Sleep(time.Microsecond)
	}
	p.Resize(p.Stats().IdleBytes / 2)
	for i, stays := range []bool{false, true} {
		c := take(t, p, file, stays)
		if c != conns[2+i] {
			t.Errorf("connection %d was closed before an older one", 2+i)
		}
		p.Put(c)
	}
}
