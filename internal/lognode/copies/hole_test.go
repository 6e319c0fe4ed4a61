package copies

import (
	"testing"

	"holdout/internal/wire"
)

func TestAHoleIsExplainedByItsStore(t *testing.T) {
	unflushed := at(100)
	unflushed.Flushed = 10
	for want, faulty := range map[string]*wire.Report{
		"is silent":                                     nil,
		"says that it is not serving":                   new(copying(100)),
		"lacks entries that the log no longer has":      new(at(10)),
		"has not flushed all that a restart would need": &unflushed,
	} {
		table, heard := newTable(), reports{"chi/store-0": at(100)}
		if faulty != nil {
			heard["chi/store-1"] = *faulty
		}
		now := hear(table, reports{"chi/store-1": at(100)}, heard)
		if got := table.WhyHole(now, 50); table.Own(now, 50).Whole || got != "chi/store-1 "+want {
			t.Errorf("the hole is explained as %q, where the store %s", got, want)
		}
	}
}
