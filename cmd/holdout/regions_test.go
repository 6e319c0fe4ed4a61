package main

import (
	"path/filepath"
	"strings"
	"testing"

	"holdout/internal/lab/demo"
)

func TestInitSaysWhatALayoutSurvives(t *testing.T) {
	const two = "--site=a=10.0.1.1 --site=b=10.0.2.1 --entry=x=10.0.1.2 --entry=y=10.0.2.2 "
	const labelled = two + "--region=east=a,x --region=west=b,y "
	for flags, wants := range map[string][]string{
		two:      {"survives the loss of any one site", "give them a region", "WARNING: 3 witnesses are advised, and this layout has 2"},
		labelled: {"no region to spare: losing east stops writes", "a witness must be in a further region"},
		labelled + "--site=a2=10.0.1.3 --region=east=a2 --witness=z=10.0.3.1": {"survives the loss of any one region", "a and a2 are twins", "is not counted: z"},
	} {
		output, err := holdout(t.Context(), append([]string{"init", t.TempDir()}, strings.Fields(flags)...)...)
		for _, want := range wants {
			if !strings.Contains(output, want) {
				t.Errorf("%s: want %q, got %v:\n%s", flags, want, err, output)
			}
		}
		if strings.Contains(flags, "--witness") && strings.Contains(output, "WARNING") {
			t.Errorf("%s: a needless warning:\n%s", flags, output)
		}
	}
	for flag, why := range map[string]string{
		"--region=east": "is not NAME=PLACE", "--region=north=q": `no place "q"`, "--region=north=a": "both east and north", "--witness=z=1.2.3.4,1.2.3.5": "is not NAME=HOST",
	} {
		expectRefusal(t, why, append([]string{"init", t.TempDir()}, strings.Fields(labelled+flag)...)...)
	}
}

func TestARealServerRefusesTheDemosClock(t *testing.T) {
	dir := t.TempDir()
	expectRefusal(t, "only for the processes of `holdout demo`",
		"serve", "ash/log", "--cluster", stoppedCluster(t), "--dir", dir, "--"+demo.ClockFlag, filepath.Join(dir, "clock"))
}
