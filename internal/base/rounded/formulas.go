package rounded

import "math"

// A number is a [pair] or a [long]. The formulas avoid any difference that would lose more than a few of its bits.
type number[N any] interface {
	of(float64) N // with the same precision
	ln2() N
	float() float64 // about
	exponent() int  // as math.Frexp gives it
	steps() int     // of Newton's method, from a guess with 50 good bits

	add(N) N
	neg() N
	mul(N) N
	div(N) N
	sqrt() N
	scale(exponent int) N

	// exp returns e to this power as (1+fraction) × 2^exponent, with the fraction between -0.3 and 0.42.
	exp() (fraction N, exponent int)
	sinCos() (sin, cos N)
}

// beyond is a power of e that is well outside the range of float64.
const beyond = 800

func plus[N number[N]](x N, y float64) N { return x.add(x.of(y)) }

func exp[N number[N]](x N) N {
	fraction, exponent := x.exp()
	return plus(fraction, 1).scale(exponent)
}

// expm1 is exp(x) - 1.
func expm1[N number[N]](x N) N {
	fraction, exponent := x.exp()
	if exponent == 0 {
		return fraction
	}
	return plus(plus(fraction, 1).scale(exponent), -1)
}

func log[N number[N]](x N) N {
	exponent := x.exponent()
	if x.scale(-exponent).float() < math.Sqrt2/2 {
		exponent--
	}
	return logNearOne(plus(x.scale(-exponent), -1)).add(x.ln2().mul(x.of(float64(exponent))))
}

// log1p is log(1 + x), for a positive x.
func log1p[N number[N]](x N) N {
	if x.float() < math.Sqrt2-1 {
		return logNearOne(x)
	}
	return log(plus(x, 1))
}

// logNearOne is log(1 + x).
func logNearOne[N number[N]](x N) N {
	y := x.of(math.Log1p(x.float()))
	for range x.steps() {
		e := expm1(y.neg())
		y = y.add(x.add(e).add(x.mul(e)))
	}
	return y
}

func log2[N number[N]](x N) N   { return log(x).div(x.ln2()) }
func log10[N number[N]](x N) N  { return log(x).div(log(x.of(10))) }
func pow[N number[N]](x, y N) N { return exp(y.mul(log(x))) }

func sin[N number[N]](x N) N {
	s, _ := x.sinCos()
	return s
}

func cos[N number[N]](x N) N {
	_, c := x.sinCos()
	return c
}

func tan[N number[N]](x N) N {
	s, c := x.sinCos()
	return s.div(c)
}

func atan2[N number[N]](y, x N) N {
	angle := x.of(math.Copysign(math.Atan2(y.float(), x.float()), y.float()))
	for range x.steps() {
		s, c := angle.sinCos()
		angle = angle.add(y.mul(c).add(x.mul(s).neg()).div(x.mul(c).add(y.mul(s))))
	}
	return angle
}

// otherLeg is the square root of 1 - x².
func otherLeg[N number[N]](x N) N { return plus(x, 1).mul(plus(x.neg(), 1)).sqrt() }

func asin[N number[N]](x N) N { return atan2(x, otherLeg(x)) }
func acos[N number[N]](x N) N { return atan2(otherLeg(x), x) }

func sinh[N number[N]](x N) N {
	e := expm1(x)
	return e.add(e.div(plus(e, 1))).scale(-1)
}

func cosh[N number[N]](x N) N {
	e := exp(x)
	return e.add(x.of(1).div(e)).scale(-1)
}

func tanh[N number[N]](x N) N {
	e := expm1(x.scale(1))
	return e.div(plus(e, 2))
}

func asinh[N number[N]](x N) N {
	square := x.mul(x)
	return log1p(x.add(square.div(plus(plus(square, 1).sqrt(), 1))))
}

func acosh[N number[N]](x N) N {
	over := plus(x, -1)
	return log1p(over.add(over.mul(plus(x, 1)).sqrt()))
}

func atanh[N number[N]](x N) N { return log1p(x.scale(1).div(plus(x.neg(), 1))).scale(-1) }
