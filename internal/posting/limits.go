package posting

import (
	"strconv"

	"holdout/internal/codec"
)

// Limits bounds what an account spends and has, and counts what it has spent. It is comparable, and has no pointers.
// Most accounts have the zero value, which takes no byte. Package money has the rules. Since format.Fifth.
type Limits struct {
	Daily, Monthly, Ceiling Limit
	// The sums are those of Day and its month. They, Since and Day are zero unless KeepsSums.
	SpentDay, SpentMonth int64
	// Since is the number of the posting at which the sums began, if the account then had money held, and otherwise zero.
	// The sums have no hold that was granted before it. Since format.Sixth.
	Since uint64
	Day   Day
	Zone  Zone
}

// Limit is an amount plus one, so that zero is none.
type Limit uint64

// LimitOf converts an amount. That of -1 is none.
func LimitOf(amount int64) Limit { return Limit(amount) + 1 }

// Amount is for a limit that is set.
func (l Limit) Amount() int64 { return int64(l - 1) }

// Day is a date in some zone. Zero is none, and EpochDay leaves room for the date before it in the zones of the west.
type Day uint32

// EpochDay is 1 January 1970.
const EpochDay Day = 2

// Zone is an offset from UTC, in quarter hours.
type Zone int8

// The bounds of a Zone.
const (
	LeastZone Zone = -12 * 4
	MostZone  Zone = 14 * 4
)

// Append appends the zone as clients see it, such as +05:30.
func (z Zone) Append(b []byte) []byte {
	sign := byte('+')
	if z < 0 {
		sign, z = '-', -z
	}
	hours, minutes := byte(z/4), byte(z%4*15)
	return append(b, sign, '0'+hours/10, '0'+hours%10, ':', '0'+minutes/10, '0'+minutes%10)
}

// ParseZone reverses Append, and also takes -00:00.
func ParseZone(text []byte) (_ Zone, ok bool) {
	if len(text) != len("+00:00") || text[0] != '+' && text[0] != '-' || text[3] != ':' {
		return 0, false
	}
	hours, badHours := strconv.ParseUint(string(text[1:3]), 10, 8)
	minutes, badMinutes := strconv.ParseUint(string(text[4:]), 10, 8)
	quarters := int(4*hours + minutes/15)
	if text[0] == '-' {
		quarters = -quarters
	}
	return Zone(quarters), badHours == nil && badMinutes == nil && minutes%15 == 0 && minutes < 60 && quarters >= int(LeastZone) && quarters <= int(MostZone)
}

// Any reports whether l is not the zero value.
func (l *Limits) Any() bool { return l.Daily|l.Monthly|l.Ceiling|Limit(uint8(l.Zone)) != 0 }

// KeepsSums reports whether spending is counted.
func (l *Limits) KeepsSums() bool { return l.Daily|l.Monthly != 0 }

// SettingNames are those under which clients see the limits and the zone.
var SettingNames = [...]string{"daily", "monthly", "ceiling", "zone"}

// AppendSetting appends the value for one of SettingNames. It appends nothing for a limit that is not set, or for UTC.
func (l *Limits) AppendSetting(b []byte, place int) []byte {
	switch limits := [...]Limit{l.Daily, l.Monthly, l.Ceiling}; {
	case place < len(limits) && limits[place] != 0:
		return strconv.AppendInt(b, limits[place].Amount(), 10)
	case place == len(limits) && l.Zone != 0:
		return l.Zone.Append(b)
	}
	return b
}

// storedDays is subtracted from a Day that is stored, which then takes two bytes from 2020 until 2064. An earlier one wraps, and takes five.
const storedDays = EpochDay + 18262

// sinceFollows is added to a stored day. Readers of format.Fifth refuse a day of over 32 bits.
const sinceFollows = 1 << 32

// Append appends the encoding, which a posting and an account's record share. Without Since, it has at most 23 bytes while all amounts are below 268 million.
//
//	limits = zone, daily, monthly, ceiling, [spent on the day, spent in the month, day, [since]]
func (l *Limits) Append(b []byte) []byte {
	b = codec.AppendUint(codec.AppendUint(codec.AppendUint(append(b, byte(l.Zone)), l.Daily), l.Monthly), l.Ceiling)
	if !l.KeepsSums() {
		return b
	}
	b = codec.AppendUint(codec.AppendUint(b, uint64(l.SpentDay)), uint64(l.SpentMonth))
	if l.Since == 0 {
		return codec.AppendUint(b, l.Day-storedDays)
	}
	return codec.AppendUint(codec.AppendUint(b, uint64(l.Day-storedDays)|sinceFollows), l.Since)
}

// ReadAt decodes what Append wrote at a place in b, and gives the place after it. That is beyond the end of b if the encoding is malformed.
// Every payment with limits decodes two of these, so it is done without a codec.Reader.
func (l *Limits) ReadAt(b []byte, at int) (end int) {
	if at >= len(b) {
		return len(b) + 1
	}
	var daily, monthly, ceiling, spentDay, spentMonth, day uint64
	daily, end = codec.UintAt(b, at+1)
	monthly, end = codec.UintAt(b, end)
	ceiling, end = codec.UintAt(b, end)
	*l = Limits{Daily: Limit(daily), Monthly: Limit(monthly), Ceiling: Limit(ceiling), Zone: Zone(b[at])}
	if l.KeepsSums() {
		spentDay, end = codec.UintAt(b, end)
		spentMonth, end = codec.UintAt(b, end)
		if day, end = codec.UintAt(b, end); day&sinceFollows != 0 {
			if l.Since, end = codec.UintAt(b, end); l.Since != 0 {
				day -= sinceFollows
			}
		}
		l.SpentDay, l.SpentMonth, l.Day = int64(spentDay), int64(spentMonth), Day(day)+storedDays
	}
	if max(daily, monthly, ceiling) > 1<<63 || l.SpentDay|l.SpentMonth < 0 || day>>32 != 0 || l.Zone < LeastZone || l.Zone > MostZone || !l.Any() {
		return len(b) + 1
	}
	return end
}
