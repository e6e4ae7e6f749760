package s3test

import (
	"math"
	"math/rand/v2"
	"net/http"
	"time"
)

// Delay draws how long Amazon might take for a request: a median of 30 ms for a read and 60 for anything else, and
// for one in 200, from 0.3 to 1 s more.
func Delay(r *http.Request) time.Duration {
	ms := 30 * math.Exp(0.4*rand.NormFloat64())
	if r.Method != http.MethodGet {
		ms *= 2
	}
	if rand.IntN(200) == 0 {
		ms += 300 + 700*rand.Float64()
	}
	return time.Duration(ms * float64(time.Millisecond))
}
