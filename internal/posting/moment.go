package posting

import (
	"bytes"
	"strconv"
)

// leastMillis begins the year 2000. A smaller number is a mistake, such as Unix seconds or a date without its dashes.
const leastMillis = 946_684_800_000

// leastMistake is below any such number. A program gives a smaller one, such as 0, to mean the very beginning.
const leastMistake = 1_000_000

// ParseMillis reads a time in Unix milliseconds, wherever a user may give one for a moment.
func ParseMillis(text string) (millis uint64, ok bool) {
	millis, err := strconv.ParseUint(text, 10, 63)
	return millis, err == nil && millis >= leastMillis
}

// ParseMoment reads a cursor, or else Unix milliseconds. Those get the number zero, and so stand just before all postings of their millisecond.
func ParseMoment(text []byte) (moment Cursor, ok bool) {
	if bytes.ContainsRune(text, '-') {
		return ParseCursor(text, 0)
	}
	moment.Time, ok = ParseMillis(string(text))
	if !ok {
		_, err := strconv.ParseUint(string(text), 10, 63)
		ok = err == nil && moment.Time < leastMistake
	}
	return moment, ok
}
