package cluster

import (
	"bytes"
	"fmt"
	"time"

	"github.com/pelletier/go-toml/v2"
)

// settingsFile is the tables of a cluster file that a process takes from its own file alone.
type settingsFile struct {
	Backup   *Backup      `toml:"backup,omitempty"`
	Settings settingsText `toml:"settings"`
}

// MarshalSettings gives the tables [backup] and [settings], as a cluster file has them.
func (c *Cluster) MarshalSettings() ([]byte, error) {
	return toml.Marshal(settingsFile{c.Backup, c.Settings.text()})
}

// WithSettings gives the cluster with the tables from MarshalSettings in the place of its own.
func (c *Cluster) WithSettings(text []byte) (_ *Cluster, err error) {
	f := settingsFile{Settings: unstatedSettings()}
	if err := toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(&f); err != nil {
		return nil, fmt.Errorf("settings: %w", withLines(err))
	}
	next := c.Clone()
	if next.Settings, err = f.Settings.parse(); err != nil {
		return nil, fmt.Errorf("settings: %w", err)
	}
	next.Backup = f.Backup
	return next, next.Validate()
}

// unstatedSettings is what a file means by the lines that it omits.
func unstatedSettings() settingsText {
	t := DefaultSettings().text()
	t.IDRetention = ""
	return t
}

// OmitRetentions leaves both out of the file, which keeps those in force.
func (s *Settings) OmitRetentions() {
	s.IDRetention, s.retentionOmitted, s.PostingRetention = leastUnstatedRetention, true, 0
}

// StateRetentions puts those in force into the file. It keeps a longer posting_retention, which waits for format.Fifth.
func (s *Settings) StateRetentions(ids, postings time.Duration) {
	s.IDRetention, s.retentionOmitted = ids, false
	if s.PostingRetention = max(s.PostingRetention, postings); s.PostingRetention <= ids {
		s.PostingRetention = 0
	}
}
