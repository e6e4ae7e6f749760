package rounded

import (
	"math"
	"math/big"
	"math/bits"
	"sync"
)

// A long is a number with hundreds of bits. The hardest known cases need about 160.
type long struct{ f *big.Float }

const (
	leastBits  = 256
	mostBits   = leastBits + 4*1074
	spoiltBits = 48 // at the end of a formula's result, at most
)

// longFor returns x with enough bits for a function of it and other. A large angle loses as many as its exponent,
// and a function of a small number may differ from it by as little as its cube.
func longFor(x, other float64) long {
	precision := leastBits
	for _, argument := range [...]float64{x, other} {
		_, exponent := math.Frexp(argument)
		precision += max(exponent, -2*exponent)
	}
	return long{new(big.Float).SetPrec(uint(precision)).SetFloat64(x)}
}

// round first drops the spoilt bits, so that a result which is exactly halfway, as 10²³ is, goes to the even float.
func (x long) round() float64 {
	return long{new(big.Float).SetPrec(x.f.Prec() - spoiltBits).Set(x.f)}.float()
}

func (x long) pair() pair { return pair{x.float(), plus(x, -x.float()).float()} }

func (x long) float() float64 {
	f, _ := x.f.Float64()
	return f
}

func (x long) room() *big.Float { return new(big.Float).SetPrec(x.f.Prec()) }

func (x long) of(f float64) long       { return long{x.room().SetFloat64(f)} }
func (x long) ln2() long               { return long{x.room().Set(longLn2().f)} }
func (x long) pi() long                { return long{x.room().Set(longPi().f)} }
func (x long) exponent() int           { return x.f.MantExp(nil) }
func (x long) steps() int              { return bits.Len(x.f.Prec() / 48) }
func (x long) add(y long) long         { return long{x.room().Add(x.f, y.f)} }
func (x long) neg() long               { return long{x.room().Neg(x.f)} }
func (x long) mul(y long) long         { return long{x.room().Mul(x.f, y.f)} }
func (x long) div(y long) long         { return long{x.room().Quo(x.f, y.f)} }
func (x long) sqrt() long              { return long{x.room().Sqrt(x.f)} }
func (x long) scale(exponent int) long { return long{x.room().SetMantExp(x.f, exponent)} }

// series sums terms, of which each is the one before times a factor and a ratio of whole numbers.
func series(first, factor long, ratio func(n int64) (above, below int64)) long {
	total, term, whole := first.room().Set(first.f), first.room().Set(first.f), new(big.Float)
	for n := int64(1); term.Sign() != 0 && term.MantExp(nil) > first.exponent()-int(total.Prec()); n++ {
		above, below := ratio(n)
		term.Mul(term, factor.f).Mul(term, whole.SetInt64(above)).Quo(term, whole.SetInt64(below))
		total.Add(total, term)
	}
	return long{total}
}

// arc is atanh(1/n) if the sign is 1, and atan(1/n) if it is -1.
func arc(n, sign float64) long {
	one := long{new(big.Float).SetPrec(mostBits + 64).SetInt64(1)}
	return series(one.div(one.of(n)), one.div(one.of(sign*n*n)), func(n int64) (int64, int64) { return 2*n - 1, 2*n + 1 })
}

var (
	longLn2 = sync.OnceValue(func() long { return arc(3, 1).scale(1) })
	longPi  = sync.OnceValue(func() long { return arc(5, -1).scale(4).add(arc(239, -1).scale(2).neg()) })
)

// reduce splits x into a whole number of steps and a rest of at most half a step. Of that number it returns the low bits.
func (x long) reduce(step long) (steps int, rest long) {
	whole, _ := plus(x.div(step), float64(x.f.Sign())/2).f.Int(nil)
	rest = x.add(step.mul(long{x.room().SetInt(whole)}).neg())
	return int(whole.Rem(whole, big.NewInt(1<<30)).Int64()), rest
}

func (x long) exp() (fraction long, exponent int) {
	if math.Abs(x.float()) > beyond {
		return x.of(0), 2 * beyond * x.f.Sign()
	}
	exponent, r := x.reduce(x.ln2())
	return series(r, r, func(n int64) (int64, int64) { return 1, n + 1 }), exponent
}

func (x long) sinCos() (sin, cos long) {
	quarters, r := x.reduce(x.pi().scale(-1))
	sin = series(r, r.mul(r), func(n int64) (int64, int64) { return -1, 2 * n * (2*n + 1) })
	cos = otherLeg(sin)
	for range quarters & 3 {
		sin, cos = cos, sin.neg()
	}
	return sin, cos
}
