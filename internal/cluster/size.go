package cluster

import (
	"fmt"
	"math"
	"strconv"
	"strings"
)

// Size is a number of bytes that is spelt with a unit: "32MiB".
type Size int64

func (s Size) String() string { return formatSize(int64(s)) }

// MarshalText implements encoding.TextMarshaler.
func (s Size) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Size) UnmarshalText(text []byte) error {
	n, ok := parseSize(string(text))
	if !ok {
		return fmt.Errorf("%.40q is not a size such as \"32MiB\"", text)
	}
	*s = Size(n)
	return nil
}

// sizeUnits are each 1024 times the one before.
var sizeUnits = []string{"B", "KiB", "MiB", "GiB", "TiB"}

func formatSize(n int64) string {
	unit := 0
	for ; n != 0 && n%1024 == 0 && unit < len(sizeUnits)-1; unit++ {
		n /= 1024
	}
	return strconv.FormatInt(n, 10) + sizeUnits[unit]
}

func parseSize(text string) (int64, bool) {
	for i, unit := range sizeUnits {
		digits, hasUnit := strings.CutSuffix(text, unit)
		n, err := strconv.ParseInt(strings.TrimSpace(digits), 10, 64)
		if shift := 10 * i; hasUnit && err == nil && n >= 0 && n <= math.MaxInt64>>shift {
			return n << shift, true
		}
	}
	return 0, false
}
