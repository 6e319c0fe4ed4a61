package cores

import (
	"runtime"
	"testing"
)

func TestNoCoreIsGivenTwiceAndAWaiterHoldsNone(t *testing.T) {
	dir, lane, otherLane := t.TempDir(), []int{0, 1, 2, 3, 4}, []int{5, 6}
	try := func(among []int, count int, want bool) func() {
		t.Helper()
		release, err := tryToTake(dir, among, count)
		if err != nil || (release != nil) != want {
			t.Fatalf("%d of the cores %v were given: %v, with error %v", count, among, release != nil, err)
		}
		return release
	}
	first := try(lane, 3, true)
	try(lane, 3, false)
	second := try(lane, 2, true)
	try(lane, 1, false)
	try(otherLane, 2, true)()
	first()
	try(lane, 5, false)
	second()
	try(lane, 5, true)()
}

func TestASmallMachineGivesAllThatItHas(t *testing.T) {
	if len(Allowed()) != runtime.NumCPU() {
		t.Errorf("the cores are %v, and Go counts %d", Allowed(), runtime.NumCPU())
	}
	dir := t.TempDir()
	release, err := take(dir, []int{0, 1}, 4)
	if err != nil {
		t.Fatal(err)
	}
	defer release()
	if more, _ := tryToTake(dir, []int{0, 1}, 1); more != nil {
		t.Error("a core was left over")
	}
}
