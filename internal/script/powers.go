package script

import "math"

// C's pow, exp and log give the nearest number to the true result in all but rare cases, in which they depend on
// the processor. Go's pow can be off by many places. So these work with twice the precision, and round once.

// powerWork is for one of them.
const powerWork = 192

// wide is the sum of a number and one that is below its last place: a double-double.
// Conversions to float64 keep the compiler from fusing the operations around them.
type wide struct{ high, low float64 }

var ln2 = wide{0.6931471805599453, 2.3190468138462996e-17}

func exactSum(a, b float64) wide {
	sum := a + b
	ofB := sum - a
	return wide{sum, a - (sum - ofB) + (b - ofB)}
}

func (a wide) plus(b wide) wide {
	sum := exactSum(a.high, b.high)
	return exactSum(sum.high, sum.low+a.low+b.low)
}

func (a wide) times(b wide) wide {
	product := float64(a.high * b.high)
	return exactSum(product, math.FMA(a.high, b.high, -product)+a.high*b.low+a.low*b.high)
}

func (a wide) over(b wide) wide {
	quotient := a.high / b.high
	return exactSum(quotient, a.plus(b.times(wide{high: -quotient})).high/b.high)
}

// seriesTerms are enough for 2^-75, in either series.
const seriesTerms = 18

// inverses are those of the first integers.
var inverses = func() (all [2*seriesTerms + 2]wide) {
	for n := 1; n < len(all); n++ {
		all[n] = wide{high: 1}.over(wide{high: float64(n)})
	}
	return all
}()

// wideLog takes a finite number above zero, and sums the series of atanh.
func wideLog(n float64) wide {
	m, e := math.Frexp(n)
	if m < math.Sqrt2/2 {
		m, e = 2*m, e-1
	}
	z := wide{high: m - 1}.over(exactSum(m, 1))
	square, sum := z.times(z), wide{}
	for k := seriesTerms; k >= 0; k-- {
		sum = sum.times(square).plus(inverses[2*k+1])
	}
	return sum.times(wide{2 * z.high, 2 * z.low}).plus(ln2.times(wide{high: float64(e)}))
}

// beyondExp is far outside what exp makes a finite number above zero of.
const beyondExp = 1000

func wideExp(x wide) float64 {
	e := math.Round(x.high / ln2.high)
	rest, sum := x.plus(ln2.times(wide{high: -e})), wide{high: 1}
	for k := seriesTerms; k >= 1; k-- {
		sum = sum.times(rest).times(inverses[k]).plus(wide{high: 1})
	}
	return math.Ldexp(sum.high, int(e))
}

func exp(n float64) float64 {
	if !(math.Abs(n) < beyondExp) {
		return math.Exp(n)
	}
	return wideExp(wide{high: n})
}

func isUsual(n float64) bool { return n > 0 && n <= math.MaxFloat64 }

func log(n float64) float64 {
	if !isUsual(n) {
		return math.Log(n)
	}
	return wideLog(n).high
}

// log10 is glibc's formula, which is exact for a power of ten.
func log10(n float64) float64 {
	const high, low = 3.01029995663611771306e-01, 3.69423907715893078616e-13 // of log10(2)
	if !isUsual(n) {
		return math.Log(n)
	}
	m, e := math.Frexp(n)
	if e > 0 {
		m, e = 2*m, e-1
	}
	return float64(float64(e)*low) + float64(math.Log10E*log(m)) + float64(float64(e)*high)
}

func pow(base, exponent float64) float64 {
	rough, size := math.Pow(base, exponent), math.Abs(base)
	if !isUsual(size) || math.IsNaN(rough) || !(math.Abs(exponent*math.Log(size)) < beyondExp) || size == 1 {
		return rough
	}
	return math.Copysign(wideExp(wideLog(size).times(wide{high: exponent})), rough)
}
