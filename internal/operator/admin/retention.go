package admin

import (
	"maps"
	"slices"
	"time"

	"holdout/internal/api/logapi"
)

// addRetention names the processes whose cluster files have another id_retention than the one in force.
func (list *concerns) addRetention(retention logapi.RetentionStatus) {
	duration := func(seconds float64) time.Duration { return time.Duration(seconds * float64(time.Second)) }
	bySetting := map[float64][]string{}
	for process, setting := range retention.Differing {
		bySetting[setting] = append(bySetting[setting], string(process))
	}
	for _, setting := range slices.Sorted(maps.Keys(bySetting)) {
		list.notice("HoldoutRetentionDiffers", "Ids are remembered for %v, but id_retention is %v at %s. "+
			"The retention falls only once the leader and every store and gateway run with a shorter setting. Give them all the same cluster file.",
			duration(retention.Seconds), duration(setting), and(sorted(bySetting[setting])))
	}
}
