// Package known marks a test as showing a bug that is still open.
//
// Such a test really runs. It passes while the bug shows in the stated way, and fails
// once it does not, so that neither the mark nor the README's known issues outlive the bug.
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
	switch {
	case seen == nil:
		t.Errorf("the known bug %s did not show. If it is fixed, make this an ordinary test, and take it out of the README's known issues", name)
	case symptom == "" || !strings.Contains(seen.Error(), symptom):
		t.Errorf("the known bug %s shows as %q, but this is something else: %v", name, symptom, seen)
	default:
		t.Logf("expected failure, for the known bug %s: %v", name, seen)
	}
}
