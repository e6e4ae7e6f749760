package admit

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	"paddock/api"
)

// Claims grow and wait at random. The pool is never over its size by more than one claim, and once
// nobody asks for more, every wait ends.
func TestLedgerIsBoundedAndNeverStuck(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const size = 1000
		p := NewPool("test", size)
		var claims []*Claim
		for i := range 12 {
			claims = append(claims, p.Claim(fmt.Sprint(i%4)))
		}
		release := func(c *Claim) {
			p.set(c, 0)
			p.grant(func(*Claim) {})
		}
		for range rapid.IntRange(1, 200).Draw(t, "steps") {
			c, more := rapid.SampledFrom(claims).Draw(t, "claim"), rapid.Int64Range(0, 2*size).Draw(t, "more")
			switch {
			case slices.Contains(p.waiting, c):
			case more == 0:
				release(c)
			case !p.grow(c, c.bytes+more):
				p.enqueue(c, c.bytes+more)
			}
			var sum int64
			for _, c := range claims {
				sum += c.bytes
			}
			if sum-p.overdraft.Bytes() != p.used || p.used > size {
				t.Fatalf("claims have %d bytes, one of them %d, and the ledger counts %d", sum, p.overdraft.Bytes(), p.used)
			}
		}
		for range len(claims) + 1 {
			for _, c := range claims {
				if !slices.Contains(p.waiting, c) {
					release(c)
				}
			}
		}
		if len(p.waiting) > 0 || len(p.tenants) > 0 || p.overdraft != nil {
			t.Fatalf("%d still wait, and %v are remembered", len(p.waiting), p.tenants)
		}
	})
}

func TestGreedyTenantsLeaveRoom(t *testing.T) {
	for _, greedy := range []int{1, 3, 30} {
		p := NewPool("test", 10_000)
		for refused := 0; refused < greedy; {
			refused = 0
			for i := range greedy {
				if err := p.Claim(fmt.Sprint(i)).Grow(10); api.CodeOf(err) == api.Overloaded {
					refused++
				}
			}
		}
		if err := p.Claim("neighbour").Grow(int64(4_500 / (greedy + 1))); err != nil {
			t.Errorf("beside %d greedy tenants with %d bytes: %v", greedy, p.Used(), err)
		}
		if err := errors.Join(p.Claim("alone").Keep(2_000), p.Check("neighbour2")); err != nil {
			t.Errorf("beside %d greedy tenants, an only claim: %v", greedy, err)
		}
	}
}

func TestWaitsEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, goOn, stopped := NewPool("test", 100), func() error { return nil }, errors.New("stopped")
		first := p.Claim("a")
		if err := first.Await(1000, time.Hour, goOn); err != nil {
			t.Fatalf("a claim larger than the pool: %v", err)
		}
		if err := p.Claim("b").Await(1000, time.Second, goOn); api.CodeOf(err) != api.Overloaded {
			t.Errorf("an impatient claim: %v", err)
		}
		if err := p.Claim("b").Await(1000, time.Hour, func() error { return stopped }); !errors.Is(err, stopped) {
			t.Errorf("an unwanted claim: %v", err)
		}
		time.AfterFunc(time.Minute, first.Release)
		if err := p.Claim("b").Await(900, time.Hour, goOn); err != nil || p.Used() != 900 || p.Waiting() != 0 {
			t.Errorf("a patient claim: %v, with %d bytes in use", err, p.Used())
		}
	})
}

func TestGreedyTenantsLeavePlacesToWait(t *testing.T) {
	p := NewPool("test", 100)
	for i := range 2 * maxWaiting {
		p.enqueue(p.Claim(fmt.Sprint(i%25)), 1000)
	}
	if !p.enqueue(p.Claim("neighbour"), 1000) || p.Waiting() > maxWaiting {
		t.Errorf("%d wait, and a neighbour can't", p.Waiting())
	}
}
