package drill

import (
	"bytes"
	"encoding/json"
	"encoding/xml"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"holdout/internal/lab/demotest"
	"holdout/internal/lab/oracle"
	"holdout/internal/lab/ports"
)

func TestTheCommandGivesJSONAndAPageAndCleansUp(t *testing.T) {
	takeTurn(t)
	dir, pageFile := t.TempDir(), filepath.Join(t.TempDir(), "drill.html")
	command := demotest.LabCommand(t, "drill", "massacre/five-to-two", "--short", "--json", "--writes=100", "--reads=400",
		"--accounts=1000", "--dir", dir, "--page", pageFile, "--base-port", strconv.Itoa(ports.Reserve(t)))
	var output bytes.Buffer
	command.Stdout = &output
	err := demotest.Spawn(t, command).Wait()
	var results []Result
	if err != nil || json.Unmarshal(output.Bytes(), &results) != nil || len(results) != 1 || len(results[0].Verdicts) != 5 {
		t.Fatalf("%v: %.3000s", err, &output)
	}
	for _, v := range results[0].Verdicts {
		if v.Ruling != oracle.Kept {
			t.Errorf("%+v", v)
		}
	}
	if left, _ := os.ReadDir(dir); len(left) > 0 {
		t.Errorf("left %v behind", left)
	}

	page, err := os.ReadFile(pageFile)
	if err != nil {
		t.Fatal(err)
	}
	var picture struct {
		Lines  []string `xml:"polyline"`
		Faults []string `xml:"g>title"`
	}
	err = xml.Unmarshal(regexp.MustCompile(`(?s)<svg.*</svg>`).Find(page), &picture)
	if err != nil || len(picture.Lines) == 0 || len(picture.Faults) != len(results[0].Faults) {
		t.Errorf("the picture has %d lines and the faults %q: %v", len(picture.Lines), picture.Faults, err)
	}
	for _, unwanted := range []string{"NaN", "Inf", "<script", "src=", "http"} {
		if strings.Contains(string(page), unwanted) {
			t.Errorf("the page has %q in it", unwanted)
		}
	}
}
