package django

import (
	"math"
	"math/big"

	"paddock/internal/base/sqlcall"
)

// A Measure is an aggregate function of a [Spread].
type Measure struct {
	Name         string
	sample, root bool
}

// Measures are all of those.
var Measures = []Measure{{"var_pop", false, false}, {"var_samp", true, false}, {"stddev_pop", false, true}, {"stddev_samp", true, true}}

// exactBits holds any sum of floats' squares without rounding.
const exactBits = 4500

// A Spread keeps exact sums, as Python's statistics does, so the order of rows makes no difference. It takes under 2 KiB.
//
// Django fails on a NULL, and on a sample of one. Here, as in other databases, the first is skipped and the second gives NULL.
type Spread struct {
	count        int64
	sum, squares big.Float
	hasFloat     bool
}

// Add takes a row's value.
func (s *Spread) Add(v value) error {
	x := new(big.Float).SetPrec(128)
	switch {
	case isNull(v):
		return nil
	case v.Type == sqlcall.Integer:
		x.SetInt64(v.Int)
	case v.Type != sqlcall.Float:
		return errType
	case math.IsInf(v.Float, 0):
		return errRange
	default:
		x.SetFloat64(v.Float)
		s.hasFloat = true
	}
	s.count++
	s.sum.SetPrec(exactBits).Add(&s.sum, x)
	s.squares.SetPrec(exactBits).Add(&s.squares, x.Mul(x, x))
	return nil
}

// Of returns the float that is nearest to the measure. The variance of integers is one itself, if it is whole.
func (m Measure) Of(s *Spread) (sqlcall.Value, error) {
	count, freedom := big.NewRat(s.count, 1), big.NewRat(s.count, 1)
	if m.sample {
		freedom.SetInt64(s.count - 1)
	}
	if freedom.Sign() <= 0 {
		return value{}, nil
	}
	sum, _ := s.sum.Rat(nil)
	variance, _ := s.squares.Rat(nil)
	variance.Quo(variance.Sub(variance, sum.Quo(sum.Mul(sum, sum), count)), freedom)
	result, _ := variance.Float64()
	if m.root {
		result, _ = new(big.Float).Sqrt(new(big.Float).SetPrec(exactBits).SetRat(variance)).Float64()
	} else if variance.IsInt() && !s.hasFloat {
		return wholeNumber(variance.Num())
	}
	if math.IsInf(result, 0) {
		return value{}, errRange
	}
	return float(result), nil
}
