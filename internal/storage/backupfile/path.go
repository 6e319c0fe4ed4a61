package backupfile

import (
	"fmt"
	"regexp"
)

// urlScheme allows for one slash, since a script that has cleaned the path leaves only one.
var urlScheme = regexp.MustCompile(`^[A-Za-z][A-Za-z0-9+.-]+:/`)

// CheckPath refuses a URL, which the file system would take for a local folder such as "s3:".
func CheckPath(dir string) error {
	if urlScheme.MatchString(dir) {
		return fmt.Errorf("%s is a URL, but a backup must be a folder on this machine; copy that folder to or from remote storage with another tool", dir)
	}
	return nil
}
