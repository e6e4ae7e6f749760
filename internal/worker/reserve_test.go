package worker

import (
	"runtime"
	"runtime/debug"
	"testing"
)

func TestTheHeapsRoomOutlastsTheFailoverThatUsesIt(t *testing.T) {
	const wanted = 400 << 20
	defer debug.SetGCPercent(debug.SetGCPercent(gcPercent))
	runtime.GC()
	goal := func() int64 { return runtimeBytes("/gc/heap/goal:bytes") }
	c, room := collector{percent: gcPercent}, int64(0)
	pass := func(times int, wanted int64, calm bool) {
		for range times {
			room = nextRoom(room, wanted, calm)
			c.leaveRoom(room, calm)
		}
	}
	pass(1, wanted, true)
	pass(100, 0, false)
	if goal() < wanted*3/4 {
		t.Errorf("in a failover the heap's goal is %d, with %d wanted as room", goal(), wanted)
	}
	pass(100, 0, true)
	if c.percent != gcPercent || goal() > wanted/4 {
		t.Errorf("afterwards the goal is still %d, at %d%%", goal(), c.percent)
	}
}
