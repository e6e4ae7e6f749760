package rounded

import (
	"math"
	"sync"
)

// A pair is the sum of a float and a far smaller one, and so has about 106 bits. Its exp and sinCos get 80 of them right.
// An overflow, or a case that it can't do, leaves a NaN or an infinity.
//
// Go may fuse a product with a sum, unless a conversion rounds it first. Those that must be rounded have one.
type pair struct{ hi, lo float64 }

const (
	// maxError bounds the relative error of any formula. Pow's is the largest, up to 745 times its logarithm's.
	maxError = 0x1p-66
	// tiny is a size below which the lower half may lose bits.
	tiny = 0x1p-900
)

// round returns the nearest float, if that is the same for all that p may stand for.
func (p pair) round() (_ float64, certain bool) {
	doubt := p.hi * maxError
	return p.hi, p.hi+(p.lo+doubt) == p.hi && p.hi+(p.lo-doubt) == p.hi && math.Abs(p.hi) > tiny && ordinary(p.hi)
}

func sum(a, b float64) pair {
	s := a + b
	part := s - a
	return pair{s, (a - (s - part)) + (b - part)}
}

// orderedSum is sum for a b that is no larger than a.
func orderedSum(a, b float64) pair {
	s := a + b
	return pair{s, b - (s - a)}
}

func product(a, b float64) pair {
	p := float64(a * b)
	return pair{p, math.FMA(a, b, -p)}
}

func (pair) of(x float64) pair { return pair{hi: x} }
func (pair) ln2() pair         { return constants().ln2 }
func (pair) steps() int        { return 1 }
func (p pair) float() float64  { return p.hi }
func (p pair) neg() pair       { return pair{-p.hi, -p.lo} }

func (p pair) exponent() int {
	_, exponent := math.Frexp(p.hi)
	return exponent
}

func (p pair) scale(exponent int) pair {
	factor := math.NaN()
	if -1023 < exponent && exponent < 1024 {
		factor = math.Float64frombits(uint64(exponent+1023) << 52)
	}
	return pair{float64(p.hi * factor), float64(p.lo * factor)}
}

func (p pair) add(q pair) pair {
	high, low := sum(p.hi, q.hi), sum(p.lo, q.lo)
	high = orderedSum(high.hi, high.lo+low.hi)
	return orderedSum(high.hi, high.lo+low.lo)
}

func (p pair) mul(q pair) pair {
	high := product(p.hi, q.hi)
	return orderedSum(high.hi, high.lo+(p.hi*q.lo+p.lo*q.hi))
}

func (p pair) div(q pair) pair {
	first := p.hi / q.hi
	return orderedSum(first, p.add(q.mul(pair{hi: -first})).hi/q.hi)
}

func (p pair) sqrt() pair {
	if p.hi == 0 {
		return p
	}
	first := math.Sqrt(p.hi)
	return orderedSum(first, p.add(product(first, -first)).hi/(2*first))
}

const (
	perDoubling = 128 // entries of the table of powers
	perTurn     = 256 // and of that of sines
)

type tables struct {
	ln2, sixth pair
	powers     [perDoubling]pair // 2^(i/perDoubling - 1/2) - 1
	sines      [perTurn]pair
	angle      [3]float64 // between two of those, as a sum
}

var constants = sync.OnceValue(func() *tables {
	one := longFor(1, 1)
	t := &tables{ln2: one.ln2().pair(), sixth: one.div(one.of(6)).pair()}
	for i := range t.powers {
		t.powers[i] = expm1(one.ln2().mul(one.of(float64(i)/perDoubling - 0.5))).pair()
	}
	angle := one.pi().div(one.of(perTurn / 2))
	for i := 1; i < perTurn/2; i++ {
		t.sines[i] = sin(angle.mul(one.of(float64(i)))).pair()
		t.sines[perTurn-i] = t.sines[i].neg()
	}
	for i := range t.angle {
		t.angle[i] = angle.float()
		angle = plus(angle, -t.angle[i])
	}
	return t
})

func (p pair) exp() (fraction pair, exponent int) {
	if !(math.Abs(p.hi) < beyond) {
		return pair{hi: math.NaN()}, 0
	}
	t := constants()
	n := math.RoundToEven(p.hi * (perDoubling / math.Ln2))
	r := p.add(t.ln2.mul(pair{hi: -n / perDoubling}))
	x := r.hi
	tail := x * (1./24 + x*(1./120+x*(1./720+x*(1./5040+x*(1./40320+x/362880)))))
	series := r.add(r.mul(r).mul(t.sixth.add(pair{hi: float64(tail)}).mul(r).add(pair{hi: 0.5})))

	entry := int(n) + perDoubling/2
	power := t.powers[entry&(perDoubling-1)]
	return power.add(series).add(power.mul(series)), (entry - entry&(perDoubling-1)) / perDoubling
}

func (p pair) sinCos() (sin, cos pair) {
	t := constants()
	n, r := math.RoundToEven(p.hi/t.angle[0]), p
	for _, part := range t.angle {
		r = r.add(product(-n, part))
	}
	if !(math.Abs(p.hi) < 0x1p40) || math.Abs(r.hi) < math.Abs(p.hi)*0x1p-80 { // r has too few good bits
		return pair{hi: math.NaN()}, pair{hi: math.NaN()}
	}
	square := r.mul(r)
	z := square.hi
	sinTail := z * (1./120 - z*(1./5040-z*(1./362880-z/39916800)))
	cosTail := z * (-1./720 + z*(1./40320-z*(1./3628800-z/479001600)))
	sinR := r.add(r.mul(square).mul(t.sixth.neg().add(pair{hi: float64(sinTail)})))
	cosR := square.mul(square.mul(t.sixth.scale(-2).add(pair{hi: float64(cosTail)})).add(pair{hi: -0.5})).add(pair{hi: 1})

	sinN, cosN := t.sines[int64(n)&(perTurn-1)], t.sines[(int64(n)+perTurn/4)&(perTurn-1)]
	return sinN.mul(cosR).add(cosN.mul(sinR)), cosN.mul(cosR).add(sinN.mul(sinR).neg())
}
