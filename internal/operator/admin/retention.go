package admin

import (
	"maps"
	"slices"
	"time"

	"holdout/internal/api/logapi"
)

// addRetention names the processes whose cluster files have another retention than the one in force.
func (list *concerns) addRetention(subject, name string, retention logapi.RetentionStatus) {
	duration := func(seconds float64) time.Duration { return time.Duration(seconds * float64(time.Second)) }
	bySetting := map[float64][]string{}
	for process, setting := range retention.Differing {
		bySetting[setting] = append(bySetting[setting], string(process))
	}
	for _, setting := range slices.Sorted(maps.Keys(bySetting)) {
		remedy := "The retention falls only once the leader and every store and gateway run with a shorter setting. Give them all the same cluster file."
		if name == "posting_retention" && setting > retention.Seconds {
			remedy = "That setting needs format 9, and until then no id is forgotten sooner: upgrade every process, then run `holdout finish-upgrade`."
		}
		list.notice("HoldoutRetentionDiffers", "%s for %v, but %s is %v at %s. %s",
			subject, duration(retention.Seconds), name, duration(setting), and(sorted(bySetting[setting])), remedy)
	}
}
