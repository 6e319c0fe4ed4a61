// Package known marks a test as showing a bug that is still open, or a stated limit of the fault model.
//
// Such a test really runs. It passes while the failure shows in the stated way, and fails
// once it does not, so that neither the mark nor the documents outlive what they describe.
package known

import (
	"strings"
	"testing"
)

// Bug judges an attempt to show the bug that journal/bug-NAME.md describes. seen is how
// the promise was broken, or nil if it held. It must contain symptom, so that a test
// which fails for another reason is not excused.
func Bug(t testing.TB, name, symptom string, seen error) {
	t.Helper()
	expectFailure(t, "the known bug "+name, symptom, seen)
}

// Limit is Bug for a fault that the documents put outside the fault model, such as a stolen key.
func Limit(t testing.TB, name, symptom string, seen error) {
	t.Helper()
	expectFailure(t, "the stated limit "+name, symptom, seen)
}

func expectFailure(t testing.TB, what, symptom string, seen error) {
	t.Helper()
	switch {
	case seen == nil:
		t.Errorf("%s did not show. If it is gone, make this an ordinary test, and take it out of the documents", what)
	case symptom == "" || !strings.Contains(seen.Error(), symptom):
		t.Errorf("%s shows as %q, but this is something else: %v", what, symptom, seen)
	default:
		t.Logf("expected failure, for %s: %v", what, seen)
	}
}
