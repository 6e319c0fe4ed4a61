package structure

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// outputOf runs one of the repository's scripts, which must succeed.
func outputOf(t *testing.T, script string, args ...string) string {
	t.Helper()
	command := exec.Command(filepath.Join(root, script), args...)
	command.Stderr = t.Output()
	output, err := command.Output()
	if err != nil {
		t.Fatalf("%s: %v", script, err)
	}
	return string(output)
}

func TestEachEntryOfTheJournalHasWhatTheIndexReads(t *testing.T) {
	indexLine, wellFormed := regexp.MustCompile(`(?m)^Index: .*`), regexp.MustCompile(`^Index: [^|\t]+ \| [^\t]+$`)
	for path, page := range readPages(t) {
		if filepath.Dir(path) != filepath.Join(root, "journal") {
			continue
		}
		if !strings.HasPrefix(page, "# ") {
			t.Errorf("the first line of %s is not its title", path)
		}
		for i, line := range indexLine.FindAllString(page, -1) {
			if i > 0 || !wellFormed.MatchString(line) {
				t.Errorf("%s has the line %q; give at most one, as `Index: subject | summary`", path, line)
			}
		}
	}
}

func TestTheFragmentsOfTheChangelogAreWellFormed(t *testing.T) {
	readPages(t) // so that Go's cache of results knows of the fragments
	outputOf(t, "changelog/gather")
}

func folderWith(t *testing.T, files map[string]string) string {
	dir := t.TempDir()
	for name, text := range files {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	return dir
}

func TestFragmentsAreGatheredByHeading(t *testing.T) {
	got := outputOf(t, "changelog/gather", folderWith(t, map[string]string{
		"README.md": "# No fragment\n",
		"a.md":      "### Stores\n\n- One, in\n  two lines.\n\n### Commands\n\n- [Two](../docs/commands.md).",
		"b.md":      "### Stores\n- Three.\n",
	}))
	const want = "### Commands\n\n- [Two](docs/commands.md).\n\n### Stores\n\n- One, in\n  two lines.\n- Three.\n\n"
	if got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestABadFragmentIsRefused(t *testing.T) {
	for _, text := range []string{"", "### Stores\n", "- No heading.\n", "### Stores\n- One.\n### Other\n- Two.\n", "### Stores\n- One.\n\nNo bullet.\n"} {
		output, err := exec.Command(root+"/changelog/gather", folderWith(t, map[string]string{"bad.md": text})).CombinedOutput()
		if err == nil || !strings.Contains(string(output), "bad.md") {
			t.Errorf("the fragment %q gave %v: %s", text, err, output)
		}
	}
}
