package clock

import (
	"testing"
	"time"
)

func TestADeadlinePassesUnlessItIsExtended(t *testing.T) {
	t.Parallel()
	var d Deadline
	if d.Ahead() {
		t.Error("the zero value is ahead")
	}
	at := Uptime() + 50*time.Millisecond
	for d.Extend(at); Uptime() < at; time.Sleep(time.Millisecond) {
		d.Ahead()
	}
	if d.Ahead() {
		t.Error("it is ahead after its time")
	}
	d.Extend(Uptime() + time.Hour)
	if d.Extend(at); !d.Ahead() {
		t.Error("an extension didn't last")
	}
	d.Close()
	if d.Extend(Uptime() + time.Hour); d.Ahead() {
		t.Error("it is ahead after Close")
	}
}

func BenchmarkDeadline(b *testing.B) {
	var d Deadline
	d.Extend(Uptime() + time.Hour)
	for b.Loop() {
		d.Ahead()
	}
}

func BenchmarkUptime(b *testing.B) {
	for b.Loop() {
		Uptime()
	}
}
