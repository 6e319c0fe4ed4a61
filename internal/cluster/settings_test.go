package cluster

import (
	"testing"
	"time"
)

func TestAFileWithoutARetentionLeavesARunningClusterItsOwn(t *testing.T) {
	const day = 24 * time.Hour
	text, err := example(t).Marshal() // as `holdout layout` does, which must not fill the setting in
	if err != nil {
		t.Fatal(err)
	}
	c, err := Parse(text)
	if err != nil {
		t.Fatal(err)
	}
	for inForce, want := range map[time.Duration]time.Duration{0: day, time.Hour: day, day: day, 35 * day: 35 * day} {
		if got := c.RetentionFor(inForce, false); got != want {
			t.Errorf("with %v in force, the leader asks for %v, want %v", inForce, got, want)
		}
	}
	if c.Settings.IDRetention = time.Hour; c.RetentionFor(0, true) != time.Hour {
		t.Error("a new cluster ignores its setting")
	}
}
