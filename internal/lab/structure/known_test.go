package structure

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

var (
	expectedFailure = regexp.MustCompile(`known\.Bug\(\w+, "([\w-]+)"`)
	bugEntry        = regexp.MustCompile(`\(\.\./journal/bug-([\w-]+)\.md[)#]`)
	testName        = regexp.MustCompile("`(Test\\w+)[`/]")
)

func TestTheKnownIssuesAreTheExpectedFailures(t *testing.T) {
	marked := map[string]string{} // the source of the tests that show each bug
	err := filepath.WalkDir(root, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, "_test.go") {
			return err
		}
		source, err := os.ReadFile(path)
		for _, match := range expectedFailure.FindAllSubmatch(source, -1) {
			marked[string(match[1])] += string(source)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	page, err := os.ReadFile(filepath.Join(root, "docs/known-issues.md"))
	if err != nil {
		t.Fatal(err)
	}
	listed := map[string]bool{}
	for _, issue := range strings.Split(string(page), "\n- ")[1:] {
		bug, test := bugEntry.FindStringSubmatch(issue), testName.FindStringSubmatch(issue)
		if bug == nil || test == nil || !strings.Contains(marked[bug[1]], "func "+test[1]+"(") {
			t.Errorf("this known issue does not name an expected failure and its entry in the journal: %.80s", issue)
			continue
		}
		listed[bug[1]] = true
	}
	for bug := range marked {
		if !listed[bug] {
			t.Errorf("a test is expected to fail for %s, which is not in docs/known-issues.md", bug)
		}
	}
}
