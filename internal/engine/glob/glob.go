// Package glob matches names against the patterns of Redis. It does no I/O.
package glob

import (
	"math"
	"strings"
)

// Match reports whether a name of up to MaxNameBytes fits a glob pattern as Redis
// reads it: * ? [a-c] [^a] and \ to escape. No pattern is malformed.
func Match(pattern, name []byte) bool { return Parse(pattern, len(name)).Matches(name) }

// MatchShort is Match for a pattern that is short enough to be read again at each byte of the name. It allocates nothing.
func MatchShort(pattern string, name []byte) bool {
	if len(name) == 0 {
		return fitsEmpty(pattern)
	}
	var afterStar string
	var retry []byte // nil before the first star
	for len(name) > 0 {
		if pattern != "" && pattern[0] == '*' {
			if pattern = pattern[1:]; pattern == "" {
				return true
			}
			afterStar, retry = pattern, name
		} else if rest, taken := takeByte(pattern, name[0]); taken {
			pattern, name = rest, name[1:]
		} else if retry != nil {
			retry = retry[1:]
			pattern, name = afterStar, retry
		} else {
			return false
		}
	}
	return strings.Trim(pattern, "*") == ""
}

// LiteralBytes is how many of a pattern's first bytes stand for themselves, and so begin every name that fits.
func LiteralBytes(pattern string) int { return strings.IndexAny(pattern+"*", `*?[\`) }

// fitsEmpty reports whether a pattern matches the empty name. Redis lets no other than these.
func fitsEmpty[Text string | []byte](pattern Text) bool {
	return len(pattern) == 0 || len(pattern) == 1 && pattern[0] == '*'
}

// takeByte reports whether a pattern begins with an element that takes c. It must not begin with a star.
func takeByte(pattern string, c byte) (rest string, taken bool) {
	if pattern == "" {
		return "", false
	}
	if first := pattern[0]; first != '?' && first != '[' && first != '\\' { // as most are, and this spares them a byteSet
		return pattern[1:], first == c
	}
	takes, rest := cutElement(pattern)
	return rest, takes.has(c)
}

// Pattern is a pattern that has been read once. A pattern may have a megabyte, and a
// SCAN that walked it at each byte of each name could keep a gateway busy for hours.
type Pattern struct {
	steps     []globStep
	endsOpen  bool // with a star
	fitsEmpty bool
}

// globStep takes exactly one byte of a name.
type globStep struct {
	afterStar bool // any bytes may come before it
	takes     byteSet
}

// Parse reads as much of a pattern as matters for names of up to longest bytes.
func Parse(pattern []byte, longest int) *Pattern {
	g := &Pattern{fitsEmpty: fitsEmpty(pattern)}
	// With one step more than the longest name, it matches nothing whatever follows.
	for len(pattern) > 0 && len(g.steps) <= longest {
		if pattern[0] == '*' {
			g.endsOpen, pattern = true, pattern[1:]
			continue
		}
		step := globStep{afterStar: g.endsOpen}
		step.takes, pattern = cutElement(pattern)
		g.steps, g.endsOpen = append(g.steps, step), false
	}
	return g
}

// Memory is about how many bytes the pattern takes.
func (g *Pattern) Memory() int {
	const stepBytes = 40
	return stepBytes * cap(g.steps)
}

// Backtrack is the most steps that a match may try at one byte of a name, beyond the first.
func (g *Pattern) Backtrack() (most int) {
	run := 0
	for _, step := range g.steps {
		if step.afterStar {
			run = 1
		} else if run > 0 {
			run++
		}
		most = max(most, run)
	}
	return most
}

// Matches goes back, on a mismatch, to the latest star only. That is enough, as
// every step takes exactly one byte, and it rules out exponential patterns.
func (g *Pattern) Matches(name []byte) bool {
	if len(name) == 0 {
		return g.fitsEmpty
	}
	step, starred, retry := 0, -1, name
	for len(name) > 0 {
		more := step < len(g.steps)
		if more && g.steps[step].afterStar && step > starred {
			starred, retry = step, name
		}
		switch {
		case !more && g.endsOpen:
			return true
		case more && g.steps[step].takes.has(name[0]):
			step, name = step+1, name[1:]
		case starred >= 0:
			retry = retry[1:]
			step, name = starred, retry
		default:
			return false
		}
	}
	return step == len(g.steps)
}

// cutElement reads the first element of a pattern, which is not a star.
func cutElement[Text string | []byte](pattern Text) (takes byteSet, rest Text) {
	switch {
	case pattern[0] == '?':
		return takes.complement(), pattern[1:]
	case pattern[0] == '[':
		return cutClass(pattern[1:])
	case pattern[0] == '\\' && len(pattern) > 1:
		pattern = pattern[1:]
	}
	takes.add(pattern[0], pattern[0])
	return takes, pattern[1:]
}

// cutClass reads up to the closing bracket, or to the end if there is none.
func cutClass[Text string | []byte](class Text) (takes byteSet, rest Text) {
	negated := len(class) > 0 && class[0] == '^'
	if negated {
		class = class[1:]
	}
	for len(class) > 0 && class[0] != ']' {
		low, high, width := class[0], class[0], 1
		if class[0] == '\\' && len(class) > 1 {
			low, high, width = class[1], class[1], 2
		} else if len(class) > 2 && class[1] == '-' {
			low, high, width = min(class[0], class[2]), max(class[0], class[2]), 3
		}
		takes.add(low, high)
		class = class[width:]
	}
	if negated {
		takes = takes.complement()
	}
	return takes, class[min(1, len(class)):]
}

// byteSet has a bit for each value of a byte.
type byteSet [4]uint64

func (s *byteSet) has(c byte) bool { return s[c/64]>>(c%64)&1 != 0 }

// add takes in the bytes from low to high.
func (s *byteSet) add(low, high byte) {
	for word := low / 64; word <= high/64; word++ {
		first, last := max(low, word*64)%64, min(high, word*64+63)%64
		s[word] |= math.MaxUint64 >> (63 - (last - first)) << first
	}
}

func (s *byteSet) complement() byteSet { return byteSet{^s[0], ^s[1], ^s[2], ^s[3]} }
