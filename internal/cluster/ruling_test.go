package cluster

import (
	"bytes"
	"testing"
)

func TestARulingTravelsInLayoutsAndClusterFiles(t *testing.T) {
	c := Loopback([]string{"ash", "chi"}, []string{"nyc"}, 1, 7000)
	c.Version = 3
	plain, ruled := c.EncodeLayout(), c.Clone()
	ruling := Ruling{Disputed: true, Suspects: []Process{"chi/store-0"}, Trusted: []Process{"ash/store-0"}}
	ruled.SetRuling(7, ruling)

	text, _ := ruled.Marshal()
	parsed, err := Parse(text)
	if err != nil || !parsed.RulingOn(7).Equal(ruling) || parsed.Ruled().Len() != 1 {
		t.Fatalf("error %v from the file:\n%s", err, text)
	}
	if _, err := Parse(bytes.Replace(text, []byte("disputed = '7'"), nil, 1)); err == nil {
		t.Error("a dispute can be edited out of a cluster file")
	}
	if decoded, err := c.WithLayout(ruled.EncodeLayout()); err != nil || !decoded.RulingOn(7).Equal(ruling) {
		t.Errorf("the layout has lost its ruling; error %v", err)
	}
	if ruled.SetRuling(7, Ruling{}); !bytes.Equal(ruled.EncodeLayout(), plain) || !ruled.Agrees(&c.Layout) {
		t.Error("a ruling that has ended leaves a trace")
	}
}
