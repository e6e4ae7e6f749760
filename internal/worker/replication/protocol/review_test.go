package protocol

import "testing"

func TestAReviewAheadSparesTheTickAndKeepsItsPace(t *testing.T) {
	const replicas, pace = 200, 11
	for _, steps := range []int{0, 1, pace} {
		s := newScript(t, "a", "b", "c")
		s.open("a")
		w := s.workers["a"]
		for len(w.replicas) < replicas {
			w.replicas = append(w.replicas, w.replicas[0])
		}
		w.round = round{}
		w.Tick(w.now + TickInterval)
		for began := w.now; w.round.left > 0; {
			before := w.round.left
			for range steps {
				w.ReviewAhead(2)
			}
			ahead := before - w.round.left
			w.Tick(w.now + TickInterval)
			if ahead != min(2*steps, pace, before) || before-w.round.left != min(pace, before) || w.now-began > reviewInterval {
				t.Fatalf("after %v, it looked at %d ahead, and %d in all", w.now-began, ahead, before-w.round.left)
			}
		}
	}
}
