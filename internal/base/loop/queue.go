//go:build linux

package loop

import "time"

// A queue holds jobs in order of arrival.
type queue struct {
	places []place // from next on
	next   int
}

type place struct {
	job   Job
	since time.Duration
}

func (q *queue) empty() bool { return len(q.places) == 0 }

func (q *queue) length() int { return len(q.places) - q.next }

func (q *queue) push(job Job, now time.Duration) { q.places = append(q.places, place{job, now}) }

// since returns when the first job came, or 0 if there is none.
func (q *queue) since() time.Duration {
	if q.empty() {
		return 0
	}
	return q.places[q.next].since
}

// waited returns for how long the first job has waited, if there is one.
func (q *queue) waited(now time.Duration) time.Duration {
	if q.empty() {
		return 0
	}
	return now - q.places[q.next].since
}

// pop removes the first job. Once half of the slice is spent it moves the rest down, so that the slice never has to be replaced.
func (q *queue) pop() Job {
	job := q.places[q.next].job
	q.next++
	if 2*q.next >= len(q.places) {
		left := copy(q.places, q.places[q.next:])
		clear(q.places[left:])
		q.places, q.next = q.places[:left], 0
	}
	return job
}
