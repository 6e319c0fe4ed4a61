package cluster

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"holdout/internal/format"
	"holdout/internal/textfile"
)

// file is the form of a cluster file.
type file struct {
	// Fingerprint shows that a layout with a version is one that the cluster released.
	Fingerprint string `toml:"fingerprint,omitempty"`
	Cluster
	Settings settingsText `toml:"settings"`
}

// Load reads and checks a cluster file. One that names no format, or one below format.Oldest, gets
// that format: a cluster may be running on it, and its data directories know any later one.
func Load(path string) (*Cluster, error) { return load(path, format.First) }

// LoadNew is Load for a cluster that is being created, which gets the newest format unless the file names one.
func LoadNew(path string) (*Cluster, error) { return load(path, format.Newest) }

func load(path string, unlessStated format.Version) (*Cluster, error) {
	text, err := textfile.Read(path)
	if err != nil {
		return nil, fmt.Errorf("cluster file: %w", err)
	}
	c, err := parse(text, unlessStated)
	if err != nil {
		return nil, fmt.Errorf("cluster file %s: %w", path, err)
	}
	return c, nil
}

// Parse reads and checks the text of a cluster file. An unknown field is an
// error: a misspelt setting would otherwise silently keep its default.
func Parse(text []byte) (*Cluster, error) { return parse(text, format.First) }

func parse(text []byte, unlessStated format.Version) (*Cluster, error) {
	f := file{Settings: unstatedSettings()}
	f.Format = unlessStated
	err := toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(&f)
	if err := cmp.Or(format.Check(f.Format), withLines(err)); err != nil { // a later format may have fields of its own
		return nil, err
	}
	if err := checkSpelling(text); err != nil {
		return nil, err
	}
	c := &f.Cluster
	if c.Settings, err = f.Settings.parse(); err != nil {
		return nil, fmt.Errorf("settings: %w", err)
	}
	if c.Format < format.Second { // release 1.0.0 may have written this file
		c.Amendments = c.Settings.amend()
	}
	c.Format = max(c.Format, format.Oldest)
	for i := range c.Sites {
		c.Sites[i].fillIn()
	}
	for i := range c.Entries {
		c.Entries[i].fillIn()
	}
	if err := c.Validate(); err != nil {
		return nil, err
	}
	if err := c.CheckHosts(nil); err != nil && c.Version == 0 { // a later layout is one that the cluster has released
		return nil, err
	}
	if c.Version > 0 && f.Fingerprint != c.fingerprint() {
		return nil, errors.New("its version, places or partitions were edited by hand: get the file from `holdout layout`, and make changes with `holdout store`, `site`, `gateway`, `entry` and `region`")
	}
	return c, nil
}

// Marshal gives the text of a cluster file that Parse turns back into c.
func (c *Cluster) Marshal() ([]byte, error) {
	f := file{Cluster: *c.Clone(), Settings: c.Settings.text()}
	if c.Version > 0 {
		f.Fingerprint = c.fingerprint()
	}
	for i := range f.Sites {
		f.Sites[i].abridge()
	}
	for i := range f.Entries {
		f.Entries[i].abridge()
	}
	return toml.Marshal(f)
}

// withLines rewords a TOML error to say where in the file it is.
func withLines(err error) error {
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		var problems []error
		for _, field := range unknown.Errors {
			line, _ := field.Position()
			problems = append(problems, fmt.Errorf("line %d: unknown field %q", line, strings.Join(field.Key(), ".")))
		}
		return errors.Join(problems...)
	}
	if bad, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, _ := bad.Position()
		return fmt.Errorf("line %d: %w", line, err)
	}
	return err
}

// fillIn completes a site as a file gives it. One that says nothing of numbers and placement is dealt.
func (s *Site) fillIn() {
	s.Copies = cmp.Or(s.Copies, 1)
	saysMore := func(store Store) bool { return store != Store{Endpoint: store.Endpoint} }
	if s.NextStore == 0 && !slices.ContainsFunc(s.Stores, saysMore) {
		s.Deal()
	}
	for _, store := range s.Stores {
		s.NextStore = max(s.NextStore, store.Number+1)
	}
}

// abridge leaves out all that fillIn would put back.
func (s *Site) abridge() {
	dealt := *s
	dealt.Stores = slices.Clone(s.Stores)
	dealt.Deal()
	if s.Copies == 1 {
		s.Copies = 0
	}
	if dealt.NextStore == s.NextStore && slices.Equal(dealt.Stores, s.Stores) {
		s.NextStore = 0
		for i, store := range s.Stores {
			s.Stores[i] = Store{Endpoint: store.Endpoint}
		}
	}
}
