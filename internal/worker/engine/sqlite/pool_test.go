package sqlite

import (
	"encoding/binary"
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

func TestALargeConnectionCountsAgainstThePoolWhileARequestHasIt(t *testing.T) {
	t.Parallel()
	p, file := NewPool(t.TempDir(), 1<<30), fileOf(t, `CREATE TABLE t(a)`)
	defer p.Resize(0)
	putLarge := func() (idle int64) {
		c := take(t, p, file, false)
		if err := c.exec(`SELECT hex(zeroblob(2000000))`); err != nil {
			t.Fatal(err)
		}
		p.Put(c)
		return p.Stats().Idle
	}
	putLarge()
	p.Resize(p.Stats().IdleBytes * 3 / 2)
	for _, giveUp := range []func(*Conn){(*Conn).Close, (*Conn).Claimed} {
		lent := take(t, p, file, false)
		if putLarge() != 0 {
			t.Error("the pool keeps a second beside the one that is in use")
		}
		if giveUp(lent); putLarge() != 1 {
			t.Error("the pool still counts the first")
		}
	}
}

// withOwnClasses returns a pool whose idle connections can each serve only one schema.
func withOwnClasses(tb testing.TB, count int) (p *Pool, putAnother func()) {
	p = NewPool(tb.TempDir(), 1<<40)
	tb.Cleanup(func() { p.Resize(0) })
	on, made := Binding{Ctx: tb.Context(), Pages: fileOf(tb, `CREATE TABLE t(a)`)}, uint64(0)
	schema, err := ReadSchema(on.Ctx, on.Pages)
	if err != nil {
		tb.Fatal(err)
	}
	putAnother = func() {
		c, err := p.Get(on, schema)
		if err != nil {
			tb.Fatal(err)
		}
		made++
		c.whole = true
		binary.BigEndian.PutUint64(c.schema.sum[:], made)
		p.Put(c)
	}
	for range count {
		putAnother()
	}
	return p, putAnother
}

func TestAmongManyClassesATrimClosesExactlyThoseThatHaveIdledTooLong(t *testing.T) {
	t.Parallel()
	p, putAnother := withOwnClasses(t, 5)
	before := time.Now()
	time.Sleep(time.Microsecond)
	for range 64 {
		putAnother()
	}
	if p.Trim(before); p.Stats().Idle != 64 {
		t.Errorf("%d connections are left, of 5 old and 64 new ones", p.Stats().Idle)
	}
}

func BenchmarkAFullPoolOfSchemasThatShareNothing(b *testing.B) {
	p, putAnother := withOwnClasses(b, maxIdleConns)
	for name, do := range map[string]func(){"put": putAnother, "resize": func() { p.Resize(1 << 40) }} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				do()
			}
		})
	}
}
