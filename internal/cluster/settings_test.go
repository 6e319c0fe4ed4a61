package cluster

import (
	"regexp"
	"strings"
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

func TestRetentionsTakeDaysAndYears(t *testing.T) {
	const day = 24 * time.Hour
	text, err := example(t).Marshal()
	if err != nil {
		t.Fatal(err)
	}
	parse := func(lines string) (*Cluster, error) {
		return Parse(regexp.MustCompile(`(?m)^\s*command_deadline`).ReplaceAll(text, []byte("\n"+lines+"\n$0")))
	}
	c, err := parse("id_retention = '400d'\nposting_retention = '7y'")
	if err != nil || c.Settings.IDRetention != 400*day || c.Settings.PostingRetention != 7*365*day {
		t.Fatalf("the settings are %+v: %v", c, err)
	}
	written, _ := c.Marshal()
	if again, err := Parse(written); err != nil || again.Settings != c.Settings {
		t.Errorf("the settings came back as %+v: %v", again, err)
	}
	for _, bad := range []string{"34d", "0d", "-1h", "-1d", "1.5y", "293y", "y", "7"} {
		if _, err := parse("id_retention = '35d'\nposting_retention = '" + bad + "'"); err == nil || !strings.Contains(err.Error(), "posting_retention") {
			t.Errorf("%s gave the error %v", bad, err)
		}
	}
}
