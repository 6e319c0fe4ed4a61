package command

import (
	"strings"

	"holdout/internal/posting"
)

// An OPEN or an ALTER has a flag for each of DAILY, MONTHLY, CEILING and ZONE. If it has any of those, four more
// numbers follow its two: the three amounts, with noLimit for NONE, and the zone. Those that were not given are zero.

const (
	flagDaily Flags = 8 << iota
	flagMonthly
	flagCeiling
	flagZone
	flagsOfLimits = flagDaily | flagMonthly | flagCeiling | flagZone

	noLimit   = -1
	zonePlace = 3
)

var (
	limitKeywords = posting.SettingNames

	replyBadZone = Error("ERR ZONE must be an offset such as +05:30, in quarter hours from -12:00 to +14:00")
)

// readWithLimits reads some options, and those of limits among them. It gives the flags and the numbers of the latter, if there are any.
// Only an ALTER has a memo, and takes NONE for a limit.
func readWithLimits(args [][]byte, memo *option, others ...*option) (f Flags, numbers []int64, mistake *Reply) {
	limits := make([]*option, len(limitKeywords))
	for i, keyword := range limitKeywords {
		limits[i] = &option{keyword: keyword, hasValue: true}
	}
	laterOptions, takesNone := limits, memo != nil
	if memo != nil {
		laterOptions = append(laterOptions, memo)
	}
	rest := readOptions(args, append(others, laterOptions...)...)
	numbers = make([]int64, len(limits))
	for i, o := range limits {
		f |= o.flag(flagDaily << i)
		amount, isInteger := o.integer()
		switch {
		case !o.given:
		case i == zonePlace:
			zone, ok := posting.ParseZone(o.value)
			if numbers[i] = int64(zone); !ok {
				return 0, nil, &replyBadZone
			}
		case takesNone && IsWord(o.value, "none"):
			numbers[i] = noLimit
		case isInteger && amount >= 0:
			numbers[i] = amount
		default:
			return 0, nil, new(Error("ERR " + optionName(o.keyword) + " must be zero or a positive 64-bit integer, or in an ALTER NONE"))
		}
	}
	if len(rest) > 0 { // only now, since a limit that lacks its value has taken the next option for that
		return 0, nil, new(misused(rest, laterOptions...))
	}
	if f == 0 {
		return 0, nil, nil
	}
	return f, numbers, nil
}

// optionName can begin the text of an ERR. The bare word cannot: redis-py drops the ERR, and CEILING would then read as that refusal.
func optionName(keyword string) string { return "the option " + strings.ToUpper(keyword) }

// limitCount is how many numbers an OPEN or an ALTER has for limits.
func (o *Operation) limitCount() int {
	if o.Flags.Has(flagsOfLimits) {
		return len(limitKeywords)
	}
	return 0
}

// limitNumbers gives those numbers.
func (o Operation) limitNumbers() (numbers []int64) {
	for count := o.limitCount(); o.Numbers.Left > 0; {
		if n := o.Numbers.Number(); o.Numbers.Left < count {
			numbers = append(numbers, n)
		}
	}
	return numbers
}

func (o Operation) validLimits() bool {
	for i, n := range o.limitNumbers() {
		if i == zonePlace && (n < int64(posting.LeastZone) || n > int64(posting.MostZone)) || i != zonePlace && n < noLimit {
			return false
		}
	}
	return true
}

// firstLimit names the first of the options that an OPEN or an ALTER has, if any.
func (o *Operation) firstLimit() string {
	for i, keyword := range limitKeywords {
		if o.Flags.Has(flagDaily << i) {
			return optionName(keyword)
		}
	}
	return ""
}

// SetLimits changes what an OPEN or an ALTER names. It leaves the sums alone.
func (o Operation) SetLimits(l *posting.Limits) {
	for i, n := range o.limitNumbers() {
		switch {
		case !o.Flags.Has(flagDaily << i):
		case i == zonePlace:
			l.Zone = posting.Zone(n)
		default:
			*[...]*posting.Limit{&l.Daily, &l.Monthly, &l.Ceiling}[i] = posting.LimitOf(n)
		}
	}
}
