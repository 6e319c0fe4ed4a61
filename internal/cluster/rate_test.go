package cluster

import (
	"strings"
	"testing"
)

func TestMinLinkRate(t *testing.T) {
	text := DefaultSettings().text()
	if text.MinLinkRate != "" {
		t.Errorf("the default is written as %q, so release 1.3.0 cannot read the file", text.MinLinkRate)
	}
	for stated, want := range map[string]uint64{
		"": 12_500_000, "2Mbit/s": 250_000, "250 Mbit/s": 31_250_000, "10Gbit/s": 1_250_000_000,
		"1Mbit/s": 0, "0Gbit/s": 0, "100": 0, "100MB/s": 0, "-5Mbit/s": 0, "2.5Gbit/s": 0, "99999999999999Gbit/s": 0,
	} {
		text.MinLinkRate = stated
		s, err := text.parse()
		if err == nil {
			err = s.validate()
		}
		if want == 0 {
			if err == nil || !strings.Contains(err.Error(), "min_link_rate") {
				t.Errorf("%q gives %v, want a refusal by name", stated, err)
			}
			continue
		}
		if again, _ := s.text().parse(); err != nil || s.Timing().MinLinkRate != want || again.MinLinkRate != want {
			t.Errorf("%q gives %d and %v, and %d once it is written again, want %d", stated, s.MinLinkRate, err, again.MinLinkRate, want)
		}
	}
}
