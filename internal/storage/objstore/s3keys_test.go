package objstore

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
)

func TestAMistakeInTheKeysIsAnErrorAndNotTheRole(t *testing.T) {
	const keys = "aws_access_key_id = made-up\naws_secret_access_key = hush\n"
	for name, c := range map[string]struct {
		credentials, config, variable, value string
		refusal                              string
	}{
		"no files":               {},
		"only a region":          {config: "[default]\nregion = nowhere-1\n"},
		"only another profile":   {credentials: "[other]\n" + keys, config: "[default]\nregion = nowhere-1\n"},
		"sound keys":             {credentials: "[default]\n" + keys},
		"a wrong profile":        {credentials: "[default]\n" + keys, variable: "AWS_PROFILE", value: "bakups", refusal: `"bakups"`},
		"one mistyped name":      {credentials: "[default]\naws_access_key = a\naws_secret_access_key = hush\n", refusal: "aws_access_key_id"},
		"two mistyped names":     {credentials: "[default]\naccess_key = a\nsecret_key = hush\n", refusal: "aws_access_key_id"},
		"a line without a name":  {credentials: "[default]\nhush\n", refusal: "aws_access_key_id"},
		"a missing file":         {variable: "AWS_SHARED_CREDENTIALS_FILE", value: "/nowhere/credentials", refusal: "/nowhere/credentials"},
		"a failing process":      {config: "[default]\ncredential_process = /nowhere/helper get\n", refusal: "/nowhere/helper"},
		"keys without a section": {credentials: keys, refusal: "name of the profile"},
		"a capital letter":       {credentials: "[Default]\n" + keys, refusal: "name of the profile"},
		"another role":           {credentials: "[base]\n" + keys, config: "[default]\nrole_arn = made-up\nsource_profile = base\n", refusal: "role_arn"},
		"mistyped in the config": {config: "[default]\naccess_key = a\nsecret_key = hush\n", refusal: "aws_access_key_id"},
		"a missing config":       {variable: "AWS_CONFIG_FILE", value: "/nowhere/config", refusal: "AWS_CONFIG_FILE"},
		"the CLI's variable":     {credentials: "[other]\n" + keys, variable: "AWS_DEFAULT_PROFILE", value: "other", refusal: "AWS_PROFILE"},
		"half the environment":   {variable: "AWS_SECRET_ACCESS_KEY", value: "hush", refusal: "only one is set"},
	} {
		t.Run(name, func(t *testing.T) {
			useRole(t, func() string { return "2100-01-01T00:00:00Z" })
			home := t.TempDir()
			t.Setenv("HOME", home)
			t.Setenv("AWS_SHARED_CREDENTIALS_FILE", "")
			t.Setenv("AWS_CONFIG_FILE", "")
			if c.variable != "" {
				t.Setenv(c.variable, c.value)
			}
			for file, text := range map[string]string{"credentials": c.credentials, "config": c.config} {
				if text == "" {
					continue
				} else if err := errors.Join(os.MkdirAll(filepath.Join(home, ".aws"), 0o700), os.WriteFile(filepath.Join(home, ".aws", file), []byte(text), 0o600)); err != nil {
					t.Fatal(err)
				}
			}
			err := mockBucket(t, answering(204, "")).Delete(t.Context(), "a")
			if (err != nil) != (c.refusal != "") || err != nil && (!strings.Contains(err.Error(), c.refusal) || strings.Contains(err.Error(), "hush")) {
				t.Errorf("a request gives %v, want a refusal with %q", err, c.refusal)
			}
		})
	}
}

func TestAProfileThatHangsIsAnOutage(t *testing.T) {
	useMadeUpKeys(t)
	t.Setenv("AWS_ACCESS_KEY_ID", "")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "")
	synctest.Test(t, func(t *testing.T) {
		hanging := givenKeys{reading: make(chan profileKeys)}
		if _, err := hanging.retrieve(nil); !errors.Is(err, ErrUnavailable) {
			t.Errorf("it gives %v", err)
		}
	})
}
