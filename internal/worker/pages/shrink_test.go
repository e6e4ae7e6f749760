package pages_test

import (
	"slices"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"

	"paddock/internal/worker/pages"
	"paddock/internal/worker/pages/pagestest"
)

func TestOnlyUnsavedPagesAndThoseInUseStayInMemory(t *testing.T) {
	s := newProbe()
	cache := newCache(t, pages.Config{Storage: s})
	tenant, want := pagestest.Open(t, cache, s, "books"), noise(1, 100*pageSize)
	must(t, tenant.Write(t.Context(), want, 0))
	save(t, tenant)
	wantContent(t, tenant.DB, want)
	must(t, tenant.Write(t.Context(), want[:3*pageSize], 50*pageSize))
	copy(want[50*pageSize:], want[:3*pageSize])
	if held, _ := cache.Held(); held < 20 {
		t.Fatalf("only %d pages are in memory to begin with", held)
	}
	for range 2 {
		snapshot := tenant.Snapshot()
		_, err := snapshot.ReadAt(t.Context(), make([]byte, pageSize), 7*pageSize)
		must(t, err)
		snapshot.Release()
		cache.Age()
	}
	if held, spilled := cache.Held(); held != 4 || spilled != 0 {
		t.Errorf("%d pages are in memory and %d spilled, want the 3 unsaved and the 1 that is read", held, spilled)
	}
	wantContent(t, tenant.DB, want)
	if reads := s.reads.Load(); reads > 0 {
		t.Errorf("%d reads went past the disk cache", reads)
	}
}

func TestIndexesThatNobodyReadsLeaveMemory(t *testing.T) {
	s, metrics := newProbe(), prometheus.NewRegistry()
	cache := newCache(t, pages.Config{Storage: s, Metrics: metrics})
	held := func() float64 {
		families, err := metrics.Gather()
		must(t, err)
		at := slices.IndexFunc(families, func(f *dto.MetricFamily) bool { return f.GetName() == "paddock_pages_index_bytes" })
		return families[at].GetMetric()[0].GetGauge().GetValue()
	}
	tenant, want := pagestest.Open(t, cache, s, "books"), noise(1, 100*pageSize)
	must(t, tenant.Write(t.Context(), want, 0))
	save(t, tenant)
	for range 2 {
		cache.Age()
		if cache.Age(); held() != 0 {
			t.Errorf("an unused index takes %v bytes", held())
		}
		wantContent(t, tenant.DB, want)
		if cache.Age(); held() == 0 {
			t.Error("an index that has just been read is gone")
		}
	}
}

func TestLentMemoryStaysFreeUntilItIsGivenBack(t *testing.T) {
	s := newProbe()
	cache := newCache(t, pages.Config{Storage: s, MemoryBytes: 1000 * pageSize})
	tenant := pagestest.Open(t, cache, s, "books")
	var want []byte
	for round, step := range []struct{ lent, least, most int64 }{{0, 900, 1020}, {600, 300, 420}, {5000, 50, 150}, {0, 900, 1020}} {
		cache.Lend(step.lent * pageSize)
		wantContent(t, tenant.DB, want)
		if held, _ := cache.Held(); held > step.most {
			t.Errorf("just after lending %d frames, %d are in use", step.lent, held)
		}
		for part := range 12 {
			added := noise(uint64(100*round+part), 100*pageSize)
			must(t, tenant.Write(t.Context(), added, int64(len(want))))
			want = append(want, added...)
		}
		if held, _ := cache.Held(); held < step.least || held > step.most {
			t.Errorf("with %d frames lent, %d are in use", step.lent, held)
		}
	}
	wantContent(t, tenant.DB, want)
}
