package rounded

import (
	"math"
	"math/rand/v2"
	"testing"
)

type function struct {
	name  string
	call  func(x, y float64) float64
	plain func(x, y float64) float64
	quick func(x, y pair) pair
	sure  func(x, y long) long
	// It draws from this range, of which pow's exponent is no part.
	from, to float64
}

func first[N any](f func(N) N) func(x, y N) N { return func(x, _ N) N { return f(x) } }

func one(name string, call, plain func(float64) float64, quick func(pair) pair, sure func(long) long, from, to float64) function {
	return function{name, first(call), first(plain), first(quick), first(sure), from, to}
}

var functions = []function{
	one("exp", Exp, math.Exp, exp[pair], exp[long], -600, 700),
	one("log", Log, math.Log, log[pair], log[long], 0, 4),
	one("log2", Log2, math.Log2, log2[pair], log2[long], 0, 1000),
	one("log10", Log10, math.Log10, log10[pair], log10[long], 0, 1000),
	one("sin", Sin, math.Sin, sin[pair], sin[long], -1e6, 1e6),
	one("cos", Cos, math.Cos, cos[pair], cos[long], -7, 7),
	one("tan", Tan, math.Tan, tan[pair], tan[long], -7, 7),
	one("asin", Asin, math.Asin, asin[pair], asin[long], -1, 1),
	one("acos", Acos, math.Acos, acos[pair], acos[long], -1, 1),
	one("sinh", Sinh, math.Sinh, sinh[pair], sinh[long], 0, 30),
	one("cosh", Cosh, math.Cosh, cosh[pair], cosh[long], 0, 30),
	one("tanh", Tanh, math.Tanh, tanh[pair], tanh[long], 0, 30),
	one("asinh", Asinh, math.Asinh, asinh[pair], asinh[long], 0, 30),
	one("acosh", Acosh, math.Acosh, acosh[pair], acosh[long], 1, 30),
	one("atanh", Atanh, math.Atanh, atanh[pair], atanh[long], 0, 1),
	{"atan2", Atan2, math.Atan2, atan2[pair], atan2[long], -30, 30},
	{"pow", Pow, math.Pow, pow[pair], pow[long], 1, 2},
}

// draw favours the start of the range, or zero. The second argument takes a power up to about 10²⁶⁰.
func (f function) draw(r *rand.Rand) (x, y float64) {
	centre := max(f.from, 0)
	x = centre + (f.from+(f.to-f.from)*r.Float64()-centre)*math.Pow(2, -float64(r.IntN(2)*r.IntN(30)))
	return x, (r.Float64() - 0.5) * 1200 / max(math.Abs(x-1), 1e-9)
}

func TestPairsStayWithinTheirBound(t *testing.T) {
	t.Parallel()
	r := rand.New(rand.NewPCG(1, 2))
	for _, f := range functions {
		worst := 0.0
		for range 1000 {
			x, y := f.draw(r)
			got, want := f.quick(pair{hi: x}, pair{hi: y}), f.sure(longFor(x, y), longFor(y, x))
			worst = max(worst, math.Abs(plus(plus(want, -got.hi), -got.lo).div(want).float()))
			if result := f.call(x, y); result != want.round() {
				t.Errorf("%s(%v, %v) = %v, not %v", f.name, x, y, result, want.round())
			}
		}
		if t.Logf("%s is off by up to 2^%.1f", f.name, math.Log2(worst)); !(worst < maxError/8) {
			t.Fail()
		}
	}
}

func BenchmarkFunctions(b *testing.B) {
	for _, f := range functions {
		var arguments [1 << 14][2]float64
		for i, r := 0, rand.New(rand.NewPCG(1, 2)); i < len(arguments); i++ {
			arguments[i][0], arguments[i][1] = f.draw(r)
		}
		for name, call := range map[string]func(x, y float64) float64{"rounded": f.call, "math": f.plain} {
			b.Run(f.name+"/"+name, func(b *testing.B) {
				for i := 0; b.Loop(); i++ {
					call(arguments[i%len(arguments)][0], arguments[i%len(arguments)][1])
				}
			})
		}
	}
}
