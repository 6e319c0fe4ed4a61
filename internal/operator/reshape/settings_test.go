package reshape

import (
	"net/http"
	"reflect"
	"strings"
	"testing"
	"time"

	"holdout/internal/api/logapi"
	"holdout/internal/cluster"
	"holdout/internal/format"
	"holdout/internal/lab/simtest"
	"holdout/internal/operator/admin"
	"holdout/internal/process"
	"holdout/internal/voting"
)

func TestAnOldFileIsPrintedWithTheSettingsInForce(t *testing.T) {
	const ids, postings = 400 * 24 * time.Hour, 7 * 365 * 24 * time.Hour
	for _, name := range []string{"a leader", "no leader", "no leader in format 9", "a leader of release 1.4.0"} {
		t.Run(name, simtest.Subtest(func(t *testing.T) {
			env := simtest.NewEnv(t)
			old, mux := cluster.Loopback([]string{"ash"}, []string{"nyc"}, 1, env.FirstPort), http.NewServeMux()
			if name == "no leader in format 9" {
				old.Format = format.Fifth
			}
			running := old.Clone() // its own file has the old retentions too
			running.Settings.MinLinkRate, running.Backup = 1e6, &cluster.Backup{URL: "/backups", Recipients: []string{"age1new"}}
			live := cluster.NewLive(running)
			HandleLayout(mux, live)
			admin.StatusView(process.Config{Layout: live}, func() any {
				return logapi.Status{Voting: voting.Status{Leading: !strings.HasPrefix(name, "no leader")},
					IDRetention: logapi.RetentionStatus{Seconds: ids.Seconds()}, PostingRetention: logapi.RetentionStatus{Seconds: postings.Seconds()}}
			})(mux)
			served, want := http.NewServeMux(), running.Clone()
			served.Handle("/", mux)
			want.Settings.IDRetention, want.Settings.PostingRetention = ids, postings
			switch name {
			case "no leader":
				want.Settings.OmitRetentions()
			case "a leader of release 1.4.0":
				served.HandleFunc(settingsPath, http.NotFound)
				want.Settings.MinLinkRate, want.Backup = old.Settings.MinLinkRate, nil
			}
			env.ServeAdmin(t, old, "ash/log", served)

			var notes strings.Builder
			current, err := CurrentFile(t.Context(), env.AdminClient(old), &notes)
			if old.Format == format.Fifth {
				if err == nil || !strings.Contains(err.Error(), "retentions in force") {
					t.Errorf("it gives the error %v, and the notes %s", err, &notes)
				}
				return
			} else if err != nil {
				t.Fatal(err)
			}
			text, _ := current.Marshal()
			got, err := cluster.Parse(append([]byte(notes.String()), text...))
			if err != nil || got.Settings != want.Settings || !reflect.DeepEqual(got.Backup, want.Backup) || !strings.Contains(notes.String(), "id_retention = '840h") {
				t.Errorf("it prints, with the error %v:\n%s%s", err, &notes, text)
			}
		}))
	}
}
