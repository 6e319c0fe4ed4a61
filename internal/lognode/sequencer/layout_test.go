package sequencer

import "testing"

// swap gives where the recorded layout will appear, which is "?" until the swap is done.
func (r *rig) swap(version uint64, layout string) *string {
	recorded := new("?")
	r.seq.SwapLayout(&Swap{Version: version, Layout: []byte(layout), Done: func(b []byte) { *recorded = string(b) }})
	r.step()
	return recorded
}

func TestALayoutIsSwappedByVersionAndToldOnlyOnceReleased(t *testing.T) {
	r := newRig(t, noCache)
	for _, test := range []struct {
		version      uint64
		layout, want string
	}{{0, "", ""}, {1, "one", "one"}, {1, "rival", "one"}, {3, "three", "three"}, {2, "late", "three"}} {
		recorded := r.swap(test.version, test.layout)
		if r.fetch(); *recorded != "?" {
			t.Fatalf("%q was told before the release", *recorded)
		}
		if r.settle(); *recorded != test.want {
			t.Fatalf("%+v left %q", test, *recorded)
		}
	}

	r.swap(4, "four")
	r.fetch()
	r.elect(r.last())
	inherited := r.swap(0, "")
	if r.fetch(); *inherited != "?" {
		t.Fatalf("a new leader told %q before the release", *inherited)
	}
	if r.settle(); *inherited != "four" {
		t.Fatalf("a new leader found %q", *inherited)
	}
}
