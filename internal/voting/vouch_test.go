package voting

import "testing"

func TestAnOperatorVouchesForOneStartAndNothingIsWrittenDown(t *testing.T) {
	w := newWitnessBench(t).witness
	start := w.Status().Start
	if err := w.VouchForDisk(start + 1); err == nil || !w.Status().Suspect {
		t.Fatalf("a word about another start was taken: %v, %+v", err, w.Status())
	}
	if err := w.VouchForDisk(start); err != nil || w.Status().Suspect {
		t.Fatalf("a word about this start was not taken: %v, %+v", err, w.Status())
	}
	if writes := w.Output().Writes; len(writes) > 0 {
		t.Errorf("a copy of the disk could carry the word along: %+v", writes)
	}
}
