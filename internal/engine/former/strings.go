package former

import (
	"bytes"
	"math"
	"math/big"
	"strconv"

	"holdout/internal/engine/command"
)

// The commands that look inside a value.

var (
	replyNotFloat  = Error("ERR value is not a valid float")
	replyNotFinite = Error("ERR increment would produce NaN or Infinity")
)

// overwrite is SETRANGE, and APPEND, whose offset is the end of the value.
func (m *machine) overwrite(o command.Operation) Reply {
	key, part := o.Keys.Bytes(), o.Values.Bytes()
	old := m.item(key)
	offset := old.Length
	if o.Code == command.OpSetRange {
		offset = int(o.Numbers.Number())
	}
	length := max(old.Length, offset+len(part))
	if length > MaxValueBytes {
		return command.ReplyLongString
	}
	if value, ok := m.meter.valueOf(old); ok {
		changed := make([]byte, length)
		copy(changed, value)
		copy(changed[offset:], part)
		m.putValue(key, changed, old.Deadline)
	}
	return Integer(int64(length))
}

// getRange takes offsets that count from the end if they are negative.
func (m *machine) getRange(key []byte, first, last int64) Reply {
	value, _ := m.meter.valueOf(m.item(key))
	length := int64(len(value))
	if last < first && first < 0 {
		return Bulk(nil)
	}
	if first < 0 {
		first = max(first+length, 0)
	}
	if last < 0 {
		last = max(last+length, 0)
	}
	if last = min(last, length-1); last < first {
		return Bulk(nil)
	}
	return Bulk(value[first : last+1])
}

const (
	// Redis adds in x86's long double, and prints 17 decimals. So 0.1 and 0.2 make 0.3.
	floatBits, floatDecimals = 64, 17
	// Unlike there, numbers must be below maxFloat, because printing one takes time in the square of its length.
	maxFloat      = 1e40
	maxFloatBytes = 64
)

func (m *machine) incrByFloat(key, increment []byte) Reply {
	old := m.item(key)
	if old.Length > maxFloatBytes {
		return replyNotFloat
	}
	value, _ := m.meter.valueOf(old)
	if !old.Live {
		value = []byte("0")
	}
	sum, by := parseFloat(value), parseFloat(increment)
	if sum == nil || by == nil {
		return replyNotFloat
	}
	if sum.IsInf() || by.IsInf() {
		return replyNotFinite
	}
	if rough, _ := sum.Add(sum, by).Float64(); math.Abs(rough) >= maxFloat {
		return replyNotFinite
	}
	text := bytes.TrimSuffix(bytes.TrimRight(sum.Append(nil, 'f', floatDecimals), "0"), []byte("."))
	if string(text) == "-0" {
		text = text[1:]
	}
	m.putValue(key, text, old.Deadline)
	return Bulk(text)
}

// parseFloat reads what C's strtold does, or gives nil.
func parseFloat(arg []byte) *big.Float {
	if len(arg) > maxFloatBytes || bytes.ContainsRune(arg, '_') {
		return nil
	}
	text := string(arg)
	if bytes.ContainsAny(arg, "xX") && !bytes.ContainsAny(arg, "pP") {
		text += "p0" // Go wants an exponent after a hexadecimal number
	}
	exact := new(big.Float).SetPrec(floatBits)
	switch rough, err := strconv.ParseFloat(text, 64); {
	case err != nil || math.IsNaN(rough):
		return nil
	case math.Abs(rough) >= maxFloat:
		return exact.SetInf(rough < 0)
	case math.Abs(rough) < 1/maxFloat: // it cannot show in the sum
		return exact
	}
	exact, _, _ = exact.Parse(text, 0)
	return exact
}
