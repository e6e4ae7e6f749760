package tenant

import "time"

const (
	// contendedAt is how many of a tenant's transactions must be waiting for the write turn, on average, for the status to name it.
	contendedAt = 0.5
	// maxContended bounds the names in a worker's load.
	maxContended = 10
)

// contention is how many of a tenant's transactions have lately been waiting for each other. Only the survey uses it.
type contention float64

// sample folds in the waits of the last elapsed time, and says whether concurrent transactions would help.
func (c *contention) sample(waited, elapsed time.Duration, weight float64) bool {
	*c += contention(weight) * (contention(waited.Seconds()/elapsed.Seconds()) - *c)
	return *c >= contendedAt
}
