package structure

import (
	"bytes"
	"cmp"
	"flag"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var rewrite = flag.Bool("rewrite", false, "write THIRD-PARTY-NOTICES.txt anew, instead of checking it")

var licenceFile = regexp.MustCompile(`(?i)^(licen[cs]e|copying|notice|patents)([-_]\w+)?(\.md|\.txt)?$`)

// licences gives, for each text, the files that have it. They are those of every
// package that some build of the binaries links, and of the folders above it in its module.
func licences(t *testing.T) map[string][]string {
	const line = `{{.Dir}}|{{if .Standard}}|go{{else}}{{.Module.Dir}}|{{.Module.Path}}{{end}}`
	goroot, err := exec.Command("go", "env", "GOROOT").Output()
	if err != nil {
		t.Fatal(err)
	}
	files, seen := map[string][]string{}, map[string]bool{}
	for _, build := range []string{"linux amd64 1", "linux amd64 0", "linux arm64 0", "darwin amd64 0", "darwin arm64 0"} {
		list, with := exec.Command("go", "list", "-C", root, "-deps", "-f", line, "./cmd/..."), strings.Fields(build)
		list.Env, list.Stderr = append(os.Environ(), "GOOS="+with[0], "GOARCH="+with[1], "CGO_ENABLED="+with[2]), t.Output()
		output, err := list.Output()
		if err != nil {
			t.Fatal(err)
		}
		for text := range strings.Lines(string(output)) {
			fields := strings.Split(strings.TrimSpace(text), "|")
			top, module := cmp.Or(fields[1], string(bytes.TrimSpace(goroot))), fields[2]
			for dir := fields[0]; len(dir) >= len(top) && !seen[dir]; dir = filepath.Dir(dir) {
				if dir == top && module == "holdout" { // below that are the notices of what we have taken from others
					break
				}
				seen[dir] = true
				entries, _ := os.ReadDir(dir)
				entries = slices.DeleteFunc(entries, func(e os.DirEntry) bool { return e.IsDir() || !licenceFile.MatchString(e.Name()) })
				if dir == top && len(entries) == 0 {
					t.Errorf("%s has no licence", module)
				}
				for _, e := range entries {
					content, err := os.ReadFile(filepath.Join(dir, e.Name()))
					if err != nil {
						t.Fatal(err)
					}
					licence := string(bytes.TrimRight(bytes.TrimLeft(content, "\n"), " \r\n"))
					name := module + dir[len(top):] + "/" + e.Name()
					if module == "go" { // its folders differ from one version of Go to the next, and its licences do not
						name = "go/" + e.Name()
					}
					if !slices.Contains(files[licence], name) {
						files[licence] = append(files[licence], name)
					}
				}
			}
		}
	}
	return files
}

func TestTheNoticesHaveTheLicenceOfEveryDependency(t *testing.T) {
	const regenerate = "go test ./internal/lab/structure -rewrite"
	sections := map[string]string{}
	for licence, files := range licences(t) {
		sections[strings.Join(slices.Sorted(slices.Values(files)), "\n")] = licence
	}
	want := "The holdout binary contains the software below, under these licences. They say nothing of Holdout's own.\nThis file is made by `" + regenerate + "`.\n"
	for _, files := range slices.Sorted(maps.Keys(sections)) {
		want += fmt.Sprintf("\n%[1]s\n%[2]s\n%[1]s\n\n%[3]s\n", strings.Repeat("=", 80), files, sections[files])
	}
	path := filepath.Join(root, "THIRD-PARTY-NOTICES.txt")
	if *rewrite {
		if err := os.WriteFile(path, []byte(want), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if got, err := os.ReadFile(path); err != nil || string(got) != want {
		t.Errorf("THIRD-PARTY-NOTICES.txt does not match the dependencies (%v); run `%s`, and read what it adds", err, regenerate)
	}
}
