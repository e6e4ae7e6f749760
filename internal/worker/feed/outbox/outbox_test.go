package outbox

import (
	"bytes"
	"context"
	"testing"
	"time"

	"paddock/internal/base/lease"
	"paddock/internal/storage"
	"paddock/internal/storage/memory"
)

// A closedLog has committed all that it appended, and is no longer open.
type closedLog string

func (l closedLog) Tenant() string                                          { return string(l) }
func (closedLog) Head() lease.Head                                          { return lease.Head{} }
func (closedLog) End() (lease.Pos, bool)                                    { return lease.Pos{}, false }
func (closedLog) Committed(_ lease.TXID, _ time.Duration, done func(error)) { done(nil) }
func (closedLog) Log(string) (Log, bool)                                    { return nil, false }
func (closedLog) Logs() []Log                                               { return nil }

// drain asks each question twice, as after an answer that was lost.
func drain(t *testing.T, o *Outbox, q *Question) (pages []Page) {
	t.Helper()
	for len(pages) == 0 || pages[len(pages)-1].More {
		first, _ := o.Answer(q.Encode(), closedLog(""))
		again, _ := o.Answer(q.Encode(), closedLog(""))
		page, err := ReadPage(again)
		if err != nil || page.Box == 0 || q.Box != 0 && !bytes.Equal(first, again) {
			t.Fatalf("page %d isn't given again: %v", q.Page, err)
		}
		pages, q.Box, q.Page = append(pages, page), page.Box, q.Page+1
	}
	return pages
}

func TestRecordsComeInPagesUntilMemoryRunsOutAndThenOnlyTheirNews(t *testing.T) {
	t.Parallel()
	const size, room = 100 << 10, 12 << 20
	o, q := New(room), Question{Share: Share{Parts: 1}}
	drain(t, o, &q)
	var end lease.Pos
	for _, appended := range []int{100, 200, 100} {
		for range appended {
			end.TXID++
			o.Appended(closedLog("a"), end, make([]byte, size))
		}
		var last Item
		pages, records := drain(t, o, &q), 0
		for _, page := range pages {
			for _, last = range page.Items {
				records += len(last.Records)
			}
		}
		if fits := appended*size < room; len(pages) < 3 || last.End != end || fits != (records == appended) || o.room.Load() != room {
			t.Errorf("of %d records, %d came in %d pages. They end at %v, and leave %d bytes of room", appended, records, len(pages), last.End, o.room.Load())
		}
	}
}

func TestAPageSaysThatAHeadIsOnItsWay(t *testing.T) {
	t.Parallel()
	o, q := New(0), Question{Share: Share{Parts: 1}}
	s := o.Watch(storage.Intercept(memory.New(), func(context.Context, storage.Call, func(context.Context) error) error {
		time.Sleep(time.Millisecond)
		if page := drain(t, o, &q)[0]; page.Busy < time.Millisecond || len(page.Items) > 0 {
			t.Errorf("meanwhile: %+v", page)
		}
		return context.Canceled
	}))
	_ = s.Publish(t.Context(), "a", lease.Head{}) // it may have won
	if page := drain(t, o, &q)[0]; page.Busy != 0 || len(page.Items) != 1 {
		t.Errorf("afterwards: %+v", page)
	}
}

func TestSharesMeetAtTheirBounds(t *testing.T) {
	t.Parallel()
	for parts := 2; parts <= MaxParts; parts++ {
		for part := range parts {
			s := Share{part, parts}
			if first, next := s.Bounds(); !s.Covers(first) || !s.Covers(next-1) || s.Covers(next) || s.Covers(first-1) {
				t.Fatalf("%v has the bounds %x and %x", s, first, next)
			}
		}
	}
}

func FuzzMessages(f *testing.F) {
	f.Add(Question{Follower: "f", Share: Share{1, 2}}.Encode())
	f.Add((&Item{Name: "a", Records: [][]byte{{7}}}).append(beginPage(0, 1, true, 1)))
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _ = ReadPage(data) // it must only not panic
		if q, err := readQuestion(data); err == nil {
			if again, err := readQuestion(q.Encode()); err != nil || again != q || !q.Valid() {
				t.Errorf("%+v is read again as %+v, %v", q, again, err)
			}
		}
	})
}

func BenchmarkAppended(b *testing.B) {
	o, record := New(1<<30), make([]byte, 500)
	var logs []Log
	for i := range 1000 {
		logs = append(logs, closedLog(rune('a'+i)))
	}
	for i := 0; b.Loop(); i++ {
		if i%10_000 == 0 {
			o.open(Question{Share: Share{Parts: 1}}, closedLog(""))
		}
		o.Appended(logs[i%len(logs)], lease.Pos{}, record)
	}
}
