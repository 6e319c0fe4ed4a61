package backuprepo

import (
	"errors"
	"fmt"
	"regexp"
	"strings"

	"filippo.io/age"

	"holdout/internal/textfile"
)

var secretKeyText = regexp.MustCompile(`(?i)AGE-SECRET-KEY-(PQ-)?1[0-9A-Z]{6,}`)

// ReadIdentities reads a file of age secret keys. No error quotes a key.
//
// A key comes back from a password manager, an editor or paper, and is needed in an emergency. So this takes
// the keys wherever they stand in the text, and in either letter case.
func ReadIdentities(path string) (all []age.Identity, err error) {
	if secretKeyText.MatchString(path) {
		return nil, errors.New("give the name of the file that has the secret key, and not the key itself")
	}
	text, err := textfile.Read(path)
	if err != nil {
		return nil, err
	}
	keys := secretKeyText.FindAllString(string(text), -1)
	if len(keys) == 0 {
		return nil, fmt.Errorf("%s is no file of age secret keys, such as `holdout backup keygen` writes. A secret key begins with AGE-SECRET-KEY-", path)
	}
	for i, key := range keys {
		identities, err := age.ParseIdentities(strings.NewReader(strings.ToUpper(key)))
		if err != nil {
			return nil, fmt.Errorf("secret key %d in %s is mistyped or cut short", i+1, path)
		}
		all = append(all, identities...)
	}
	return all, nil
}
