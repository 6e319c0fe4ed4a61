// Package drill breaks a demo cluster on a schedule, under load, and has package
// oracle judge what its clients saw.
//
// A schedule states two kinds of thing. The promises (Must...) hold on any
// machine, and a broken one fails the drill. The aims (Aim...) are about speed and
// churn, so they depend on the machine, and are only reported.
//
// Each drill is one file, named for it. To add one, write its variants as
// functions of a Stage, and list it in All.
package drill

import (
	"fmt"
	"strings"

	"holdout/internal/cluster"
	"holdout/internal/lab/load"
)

// Drill is one kind of trouble.
type Drill struct {
	Name     string
	About    string
	Variants []Variant
}

// Variant is one schedule, run on a cluster of its own.
type Variant struct {
	Name     string
	About    string
	Schedule func(*Stage)
	// Tested has `go test` run the short form. Each costs about half a minute of two cores,
	// where this package's tests already take over seven of the ten minutes that `go test` allows.
	Tested bool
	// FaultyDisks lets the schedule make the disks of running processes fail.
	FaultyDisks bool
	// OnlySyncs is for FaultyDisks: see demo.Options.
	OnlySyncs bool
	// Regions runs the demo that has regions and twins, with two gateways at each entry point.
	Regions bool
	// Upgrades starts the cluster on Options.From, for the schedule to replace.
	Upgrades bool
	// Settings and Load, if given, adjust the cluster and the load.
	Settings func(*cluster.Settings)
	Load     func(*load.Options)
}

// All lists the drills.
func All() []Drill {
	return []Drill{afternoon(), failover(), laggard(), grey(), flap(), clocks(), split(), massacre(), diskFaults(), machine(), slowParts(), regions(), storm(), badNeighbour(), plannedWork(), upgrade(), growth(), chaos()}
}

// Select finds the variants that a name stands for: "all", a drill such as "flap",
// or one variant, such as "flap/leader". They come back under their full names.
func Select(name string) (variants []Variant, err error) {
	var drills []string
	for _, d := range All() {
		drills = append(drills, d.Name)
		for _, v := range d.Variants {
			if v.Name = d.Name + "/" + v.Name; name == "all" || name == d.Name || name == v.Name {
				variants = append(variants, v)
			}
		}
	}
	if variants == nil {
		return nil, fmt.Errorf("there is no drill %q; give all, one of %s, or a variant that `holdout-lab drill --help` lists",
			name, strings.Join(drills, " "))
	}
	return variants, nil
}
