// Package rounded has the math functions of SQL. Each returns the float64 that is nearest to the true result, and so
// the same one on every processor. Those of package math are off by an amount that depends on the processor.
//
// A function is first worked out with a [pair] of floats. About once in 4,000 calls that comes too near to halfway
// between two results, and it is worked out again with a [long] number. Package math gives only the first guesses,
// and the results at zero, at the infinities and outside a function's domain.
package rounded

import "math"

// Exp returns e to the power x.
func Exp(x float64) float64 { return unary(x, true, math.Exp, exp[pair], exp[long]) }

// Log returns the natural logarithm.
func Log(x float64) float64 { return unary(x, x > 0 && x != 1, math.Log, log[pair], log[long]) }

// Log2 returns the binary logarithm.
func Log2(x float64) float64 { return unary(x, x > 0 && x != 1, math.Log, log2[pair], log2[long]) }

// Log10 returns the decimal logarithm.
func Log10(x float64) float64 { return unary(x, x > 0 && x != 1, math.Log, log10[pair], log10[long]) }

// Sin returns the sine.
func Sin(x float64) float64 { return unary(x, true, math.Sin, sin[pair], sin[long]) }

// Cos returns the cosine.
func Cos(x float64) float64 { return unary(x, true, math.Cos, cos[pair], cos[long]) }

// Tan returns the tangent.
func Tan(x float64) float64 { return unary(x, true, math.Tan, tan[pair], tan[long]) }

// Asin returns the inverse sine.
func Asin(x float64) float64 { return unary(x, math.Abs(x) <= 1, math.Asin, asin[pair], asin[long]) }

// Acos returns the inverse cosine.
func Acos(x float64) float64 { return unary(x, -1 <= x && x < 1, math.Acos, acos[pair], acos[long]) }

// Atan returns the inverse tangent.
func Atan(x float64) float64 { return Atan2(x, 1) }

// Sinh returns the hyperbolic sine.
func Sinh(x float64) float64 { return odd(x, true, math.Sinh, sinh[pair], sinh[long]) }

// Cosh returns the hyperbolic cosine.
func Cosh(x float64) float64 { return unary(math.Abs(x), true, math.Cosh, cosh[pair], cosh[long]) }

// Tanh returns the hyperbolic tangent.
func Tanh(x float64) float64 { return odd(x, math.Abs(x) < 50, math.Tanh, tanh[pair], tanh[long]) }

// Asinh returns the inverse hyperbolic sine.
func Asinh(x float64) float64 { return odd(x, true, math.Asinh, asinh[pair], asinh[long]) }

// Acosh returns the inverse hyperbolic cosine.
func Acosh(x float64) float64 { return unary(x, x > 1, math.Acosh, acosh[pair], acosh[long]) }

// Atanh returns the inverse hyperbolic tangent.
func Atanh(x float64) float64 { return odd(x, math.Abs(x) < 1, math.Atanh, atanh[pair], atanh[long]) }

// Atan2 returns the angle of the point (x, y).
func Atan2(y, x float64) float64 {
	if !ordinary(x) || !ordinary(y) {
		return math.Copysign(math.Atan2(y, x), y)
	}
	return binary(y, x, atan2[pair], atan2[long])
}

// Pow returns x to the power y.
func Pow(x, y float64) float64 {
	if !ordinary(x) || !ordinary(y) || x < 0 && y != math.Trunc(y) {
		return math.Pow(x, y)
	}
	result := binary(math.Abs(x), y, pow[pair], pow[long])
	if x < 0 && y/2 != math.Trunc(y/2) {
		return -result
	}
	return result
}

func ordinary(x float64) bool { return x != 0 && math.Abs(x) <= math.MaxFloat64 }

func unary(x float64, inDomain bool, special func(float64) float64, quick func(pair) pair, sure func(long) long) float64 {
	if !inDomain || !ordinary(x) {
		return special(x)
	}
	if result, certain := quick(pair{hi: x}).round(); certain && math.Abs(x) > tiny {
		return result
	}
	return sure(longFor(x, 1)).round()
}

// odd is unary for a function that keeps its argument's sign, and whose formula is for positive ones.
func odd(x float64, inDomain bool, special func(float64) float64, quick func(pair) pair, sure func(long) long) float64 {
	return math.Copysign(unary(math.Abs(x), inDomain, special, quick, sure), x)
}

func binary(x, y float64, quick func(x, y pair) pair, sure func(x, y long) long) float64 {
	if result, certain := quick(pair{hi: x}, pair{hi: y}).round(); certain && min(math.Abs(x), math.Abs(y)) > tiny {
		return result
	}
	return sure(longFor(x, y), longFor(y, x)).round()
}
