package script

import "math"

// Redis takes pow, exp and log from its C library, whose result is now and then not the nearest number. These are glibc's
// (since 2.28), rounding for rounding. That has two forms on x86-64, and where they differ a script gets neither result.
//
// Conversions to float64 keep the compiler from fusing the operations around them.

// powerWork is for one of them, in both forms.
const powerWork = 192

// processor says whether a product and a sum are rounded once, as by the FMA instructions.
type processor bool

const plain, fused processor = false, true

// certain gives what f does on every processor.
func (s *sandbox) certain(f func(processor) float64) float64 {
	s.spend(powerWork, 0)
	a, b := f(plain), f(fused)
	if a != b && !math.IsNaN(a) {
		s.refuse("a power or logarithm is %v or %v in Redis, as its processor has it", a, b)
	}
	return a
}

func (s *sandbox) power(base, exponent float64) float64 {
	return s.certain(func(p processor) float64 { return p.pow(base, exponent) })
}

// mulAdd is a*b + c.
func (p processor) mulAdd(a, b, c float64) float64 {
	if p == fused {
		return math.FMA(a, b, c)
	}
	return float64(a*b) + c
}

const ln2High, ln2Low = 0x1.62e42fefa38p-1, 0x1.ef35793c7673p-45

func isUsual(n float64) bool { return n > 0 && n <= math.MaxFloat64 }

// leading clears so many of a number's last bits.
func leading(bits uint64, cleared int) float64 {
	return math.Float64frombits(bits >> cleared << cleared)
}

// reduce writes a usual number as z * 2^k, with z from the number of these bits to its double, and in interval i of a table.
func reduce(n float64, from uint64) (z, k float64, i uint64) {
	bits := math.Float64bits(n)
	if n < 0x1p-1022 {
		bits = math.Float64bits(n*0x1p52) - 52<<52
	}
	above := bits - from
	return math.Float64frombits(bits - above>>52<<52), float64(int64(above) >> 52), above >> 45 % 128
}

func (p processor) exp(n float64) float64 { return p.expOfSum(n, 0) }

func (p processor) expOfSum(n, tail float64) float64 {
	const shift = 0x1.8p52 // rounds to an integer
	if size := math.Abs(n); size < 0x1p-54 {
		return 1
	} else if !(size < 1024) {
		return math.Exp(n)
	}
	k := p.mulAdd(0x1.71547652b82fep7, n, shift) - shift
	r := p.mulAdd(k, -0x1.cf79abc9e3b3ap-47, p.mulAdd(k, -0x1.62e42fefap-8, n)) + tail
	entry, c, r2 := expTable[int(k)&127], &expSeries, float64(r*r)
	rest := p.mulAdd(float64(r2*r2), p.mulAdd(r, c[3], c[2]), p.mulAdd(r2, p.mulAdd(r, c[1], c[0]), entry.tail+r))
	scaled := func(by int64) float64 { return math.Float64frombits(entry.bits + uint64(int64(k)<<45+by<<52)) }
	switch {
	case math.Abs(n) < 512:
		return p.mulAdd(scaled(0), rest, scaled(0))
	case n > 0:
		return float64(0x1p1009 * p.mulAdd(scaled(-1009), rest, scaled(-1009)))
	}
	scale := scaled(1022)
	product := float64(scale * rest)
	y := scale + product
	if y < 1 { // the result has fewer digits, and must not be rounded twice
		high := 1 + y
		y = high + (1 - high + y + (scale - y + product)) - 1
	}
	return float64(0x1p-1022 * y)
}

func (p processor) log(n float64) float64 {
	if !isUsual(n) || n == 1 {
		return math.Log(n)
	} else if n >= 1-0x1p-4 && n < 1+0x1.09p-4 {
		return p.logOfOnePlus(n - 1)
	}
	z, k, i := reduce(n, 0x3fe6000000000000)
	entry, c := logTable[i], &logSeries
	r := float64((z - entry.high - entry.low) * entry.inverse)
	if p == fused {
		r = math.FMA(z, entry.inverse, -1)
	}
	w, r2 := p.mulAdd(k, ln2High, entry.log), float64(r*r)
	high := w + r
	low := p.mulAdd(r2, c[0], p.mulAdd(k, ln2Low, w-high+r))
	return p.mulAdd(float64(r*r2), p.mulAdd(r2, p.mulAdd(r, c[4], c[3]), p.mulAdd(r, c[2], c[1])), low) + high
}

func (p processor) logOfOnePlus(r float64) float64 {
	c, r2 := &logSeriesNearOne, float64(r*r)
	r3, sum := float64(r*r2), c[10]
	for i := 7; i > 0; i -= 3 {
		sum = p.mulAdd(r3, sum, p.mulAdd(r2, c[i+2], p.mulAdd(r, c[i+1], c[i])))
	}
	rHigh := p.mulAdd(-r, 0x1p27, p.mulAdd(r, 0x1p27, r))
	square := float64(rHigh * rHigh)
	high := p.mulAdd(square, c[0], r)
	low := p.mulAdd(float64(c[0]*(r-rHigh)), rHigh+r, p.mulAdd(square, c[0], r-high))
	return p.mulAdd(r3, sum, low) + high
}

// log10 is exact for a power of ten. Only its log has two forms.
func (p processor) log10(n float64) float64 {
	const high, low = 3.01029995663611771306e-01, 3.69423907715893078616e-13 // of log10(2)
	if !isUsual(n) {
		return math.Log(n)
	}
	m, e := math.Frexp(n)
	if e > 0 {
		m, e = 2*m, e-1
	}
	return float64(float64(e)*low) + float64(math.Log10E*p.log(m)) + float64(float64(e)*high)
}

func (p processor) pow(base, exponent float64) float64 {
	rough, size := math.Pow(base, exponent), math.Abs(base)
	if !isUsual(size) || math.IsNaN(rough) || !(math.Abs(exponent) < 0x1p63) || size == 1 {
		return rough
	}
	high, low := p.wideLog(size)
	n := float64(exponent * high)
	tail := math.FMA(exponent, low, math.FMA(exponent, high, -n))
	if p == plain {
		a, b := leading(math.Float64bits(exponent), 27), leading(math.Float64bits(high), 27)
		n, tail = float64(a*b), float64((exponent-a)*b)+float64(exponent*(high-b+low))
	}
	return math.Copysign(p.expOfSum(n, tail), rough)
}

// wideLog gives a logarithm as a sum, of some 68 bits.
func (p processor) wideLog(n float64) (high, low float64) {
	z, k, i := reduce(n, 0x3fe6955500000000)
	entry, c := powTable[i], &powSeries
	r := math.FMA(z, entry.inverse, -1) // exact, as is the sum of its two parts below
	t1, ar := p.mulAdd(k, ln2High, entry.log), float64(c[0]*r)
	t2, ar2 := t1+r, float64(r*ar)
	square, lost := ar2, math.FMA(ar, r, -ar2)
	if p == plain {
		zHigh := leading(math.Float64bits(z)+1<<31, 32)
		rHigh, rLow := float64(zHigh*entry.inverse)-1, float64((z-zHigh)*entry.inverse)
		arHigh := float64(c[0] * rHigh)
		square, lost = float64(rHigh*arHigh), float64(rLow*(ar+arHigh))
	}
	high = t2 + square
	series := p.mulAdd(ar2, p.mulAdd(ar2, p.mulAdd(r, c[6], c[5]), p.mulAdd(r, c[4], c[3])), p.mulAdd(r, c[2], c[1]))
	low = p.mulAdd(float64(r*ar2), series, p.mulAdd(k, ln2Low, entry.tail)+(t1-t2+r)+lost+(t2-high+square))
	sum := high + low
	return sum, high - sum + low
}
