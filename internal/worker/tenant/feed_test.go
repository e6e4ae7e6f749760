package tenant

import (
	"testing"

	"paddock/internal/base/call"
	"paddock/internal/worker/query/job"
)

const tailIfOpen = "\x00\x00\x01"

func TestATailThatMeetsASleepWakesNobody(t *testing.T) {
	f := newFleet(t, 1, Config{})
	f.create("a")
	must(f.send(request("a", call.Sleep, "")))
	asleep := f.head("a").Version
	f.refused(request("a", call.Tail, tailIfOpen), job.ErrAsleep.Code)
	if now := f.head("a").Version; now != asleep {
		t.Errorf("the head went from %v to %v", asleep, now)
	}
}
