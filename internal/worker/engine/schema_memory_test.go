package engine_test

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"paddock/api"
	"paddock/internal/worker/engine"
)

func newEngineWith(t *testing.T, cfg engine.Config) *engine.Engine {
	cfg.BatonKey, cfg.TempDir = []byte("test"), t.TempDir()
	e, err := engine.New(cfg)
	must(t, err)
	t.Cleanup(e.Close)
	return e
}

// longView returns a view of about so many bytes, which gives its mark.
func longView(mark, bytes int) string {
	return fmt.Sprintf(`CREATE VIEW report AS SELECT %d AS mark, '%s';`, mark, strings.Repeat("x", bytes))
}

func liveHeap() int64 {
	var stats runtime.MemStats
	for range 3 { // a unique value goes only once its cleanup has run
		runtime.GC()
	}
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// Each tenant has a statement and statistics of its own, which stay in a connection. It measures the heap, and so runs alone.
func TestOpenTenantsOwnSchemasStayWithinTheirMemory(t *testing.T) {
	const count, size = 40, 900_000
	e := newEngineWith(t, engine.Config{SchemaMemory: 4 << 20})
	small := newTenant(t, e, counter)
	var tenants []*tenant
	for i := range count {
		own := fmt.Sprintf(`CREATE TABLE t%d(a); CREATE INDEX by_a ON t%[1]d(a); INSERT INTO t%[1]d VALUES (%[1]d); ANALYZE`, i)
		tenants = append(tenants, newTenant(t, e, longView(i, size)+own))
	}
	small.stream().want(`SELECT count(*) FROM sqlite_schema WHERE name = 'report'`, "0")
	before := liveHeap()
	for range 2 {
		for i, tn := range tenants {
			tn.stream().want(fmt.Sprintf(`SELECT a FROM t%d WHERE a >= ?`, i), fmt.Sprint(i), 0)
		}
	}
	if grown := liveHeap() - before; grown > count*size/3 || e.SchemaBytes() > 4<<20 {
		t.Errorf("the heap has grown by %d bytes, of which %d count as schemas", grown, e.SchemaBytes())
	}
	equal(t, small.KeepsSchema(), true)
	for i, tn := range tenants {
		tn.stream().want(`SELECT mark FROM report`, fmt.Sprint(i))
		tn.Close()
	}
	small.Close()
	equal(t, e.SchemaBytes(), 0)
}

func TestWhatSchemasHaveInCommonCountsOnce(t *testing.T) {
	e := newEngineWith(t, engine.Config{SchemaMemory: 1 << 20})
	var tenants []*tenant
	for i := range 20 {
		tn := newTenant(t, e, longView(7, 500_000)+fmt.Sprintf(`CREATE TABLE t%d(a)`, i/2))
		tn.stream().want(`SELECT mark FROM report`, "7")
		tenants = append(tenants, tn)
	}
	for _, tn := range tenants {
		equal(t, tn.KeepsSchema(), true)
	}
}

// The cache may drop a schema that an open transaction still holds.
func TestOpenTransactionsClaimTheirSchemas(t *testing.T) {
	const size = 900_000
	e := newEngineWith(t, engine.Config{BusyMemory: 16 << 20, SchemaMemory: 1 << 20})
	var tenants []*tenant
	for i := range 14 {
		tn := newTenant(t, e, longView(i, size)+counter)
		tn.name = fmt.Sprint("tenant", i)
		tn.moveTo(e)
		tenants = append(tenants, tn)
	}
	for _, tn := range tenants {
		if _, err := tn.stream().try(execute(`BEGIN TRANSACTION READONLY`), execute(count)); err != nil {
			equal(t, api.CodeOf(err), api.Overloaded)
			return
		}
	}
	t.Errorf("%d transactions hold a schema of %d bytes each", len(tenants), size)
}

func TestConnectionsThatShareASchemaCountItOnce(t *testing.T) {
	const streams, size = 20, 900_000
	e := newEngineWith(t, engine.Config{BusyMemory: 256 << 20})
	tn := newTenant(t, e, longView(7, size)+counter)
	var ends []func()
	for range streams {
		s := tn.stream()
		_, err := s.try(execute(`BEGIN TRANSACTION READONLY`), execute(count))
		must(t, err)
		ends = append(ends, func() { s.want(`ROLLBACK`, "") })
	}
	if held, _ := e.HeldAndIdle(); held < size || held > streams*size/2 {
		t.Errorf("the open transactions have claimed %d bytes", held)
	}
	for _, end := range ends {
		end()
	}
	if held, idle := e.HeldAndIdle(); held > size/2 || idle < size || idle > streams*size {
		t.Errorf("%d bytes are still claimed, and the idle connections count as %d", held, idle)
	}
}

func TestALargeSchemaIsReadUnderAClaim(t *testing.T) {
	for _, first := range []string{`SELECT 1 WHERE 0`, `BEGIN TRANSACTION READONLY`} {
		e := newEngineWith(t, engine.Config{BusyMemory: 2 << 20})
		tn := newTenant(t, e, longView(7, 900_000))
		s := tn.stream()
		s.want(first, "")
		free := e.FillReading()
		must(t, tn.RereadSchema(t.Context())) // a standby does without
		equal(t, tn.KeepsSchema(), false)
		answered := make(chan struct{})
		go func() {
			defer close(answered)
			s.want(`SELECT 1 FROM sqlite_schema WHERE 0`, "")
		}()
		for e.WaitingForMemory() == 0 {
			select {
			case <-answered:
				t.Fatalf("after %s, the request didn't wait for memory", first)
			default:
				runtime.Gosched()
			}
		}
		equal(t, tn.KeepsSchema(), false)
		free()
		<-answered
		equal(t, tn.KeepsSchema(), true)
	}
}

func TestReadingASchemaWaitsForNoStatement(t *testing.T) {
	e := newEngineWith(t, engine.Config{BusyMemory: 2 << 20})
	tn := newTenant(t, e, longView(7, 900_000)+counter)
	defer e.FillRunning()()
	must(t, tn.RereadSchema(t.Context()))
	equal(t, tn.KeepsSchema(), true)
}

// The turn's holder may need that memory next.
func TestARequestKeepsNoMemoryForASchemaWhileItWaitsForTheTurn(t *testing.T) {
	e := newEngineWith(t, engine.Config{})
	tn := newTenant(t, e, longView(7, 900_000)+`CREATE TABLE t(a)`)
	holder, waiter := tn.stream(), tn.stream()
	waiter.want(`BEGIN`, "")
	holder.script(`BEGIN IMMEDIATE; INSERT INTO t VALUES (1)`)
	tn.ForgetSchema()
	answered := make(chan struct{})
	go func() {
		defer close(answered)
		waiter.want(`CREATE TABLE u(a)`, "")
	}()
	for !tn.TurnIsWanted() {
		select {
		case <-answered:
			t.Fatal("the request didn't wait for the turn")
		default:
			runtime.Gosched()
		}
	}
	_, running := e.Running()
	equal(t, tn.KeepsSchema(), true)
	equal(t, running+e.ReadingBytes(), 0)
	holder.want(`ROLLBACK`, "")
	<-answered
}
