package mux

import (
	"cmp"
	"time"
)

// leastSamples is how many round trips it takes to tell a distance from a stall.
const leastSamples = 4

// A floor is a connection's shortest round trip. Load and stolen time only add to one, however long they last, so that shows which zone the worker is in.
type floor struct {
	least   time.Duration
	samples int
}

func (f *floor) add(took time.Duration) {
	f.least, f.samples = min(cmp.Or(f.least, took), took), min(f.samples+1, leastSamples)
}

func (f *floor) known() bool { return f.samples == leastSamples }
