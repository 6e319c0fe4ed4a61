package transport

import (
	"errors"
	"os"
	"testing"

	"holdout/internal/auth/certs"
	"holdout/internal/auth/users"
	"holdout/internal/cluster"
	"holdout/internal/format"
	"holdout/internal/lab/ports"
	"holdout/internal/operator/setup"
)

// withLeaver gives a cluster that has a user called leaver, and a gateway with its own copy of the keys.
func withLeaver(t *testing.T) (c *cluster.Cluster, office setup.Office, gateway *node, copied certs.Folder) {
	const name = "nyc/gateway"
	c = cluster.Loopback([]string{"ash", "chi"}, []string{"nyc", "den"}, 1, ports.Reserve(t))
	c.Format, office, copied = format.Fourth, newOffice(t, c), certs.Folder(t.TempDir())
	must(t, office.AddUser("leaver", users.ReadWrite))
	must(t, errors.Join(os.CopyFS(string(copied), os.DirFS(string(office.Keys))), os.Chmod(copied.KeyFile(name), 0o600)))
	return c, office, startSecure(t, c, name, setup.Office{Keys: copied}, name), copied
}

func (n *node) admits(user string) bool { return n.keys.Users().Find(user).Role != users.Nobody }

func TestAProcessThatMissedTheFileRefusesARemovedUser(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(setup.Office, string) error{"removed": setup.Office.RemoveUser, "reset": setup.Office.ResetUser} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, office, gateway, copied := withLeaver(t)
			log := startSecure(t, c, ash, office, ash)
			log.spawn(log.spreadLayouts)
			await(t, "the first exchange", gateway.peer(ash).agreed.Load)
			before, _ := log.keys.FiledUsers()

			must(t, errors.Join(change(office, "leaver"), office.AddUser("joiner", users.Admin), os.Truncate(copied.UsersFile(), 100)))
			if _, err := gateway.keys.Reload(); err == nil {
				t.Fatal("the gateway took half a file")
			}
			reload(t, log)
			await(t, "the gateway to refuse the user", func() bool { return !gateway.admits("leaver") })
			if !gateway.admits(setup.FirstAdmin) || gateway.admits("joiner") {
				t.Errorf("the gateway admits %v", gateway.keys.Users().All())
			}

			must(t, office.Keys.SaveUsers(before))
			reload(t, log)
			await(t, "the older file to count again", func() bool { return gateway.admits("leaver") })
		})
	}
}

func TestOnlyTheNewerFileOfALogShutsAUserOut(t *testing.T) {
	t.Parallel()
	_, _, gateway, _ := withLeaver(t)
	newer := string(gateway.keys.Users().Without("leaver").Marshal())
	unnumbered := string(gateway.keys.Users().Without("leaver").Roster())
	for _, from := range []cluster.Process{"den/gateway", "den/witness", "ash/store-0"} {
		gateway.takeUsers(from, newer)
	}
	if gateway.takeUsers(chi, unnumbered); !gateway.admits("leaver") {
		t.Error("the user is shut out")
	}
	gateway.takeUsers(ash, newer)
	if gateway.takeUsers(chi, unnumbered); gateway.admits("leaver") {
		t.Error("a log that has missed the file lets the user in again")
	}
}

func TestTheFileOfADeadLogCountsOnlyUntilItIsTakenBack(t *testing.T) {
	t.Parallel()
	refile := func(t *testing.T, gateway *node, copied certs.Folder, text []byte) {
		must(t, os.WriteFile(copied.UsersFile(), text, 0o600))
		reload(t, gateway)
	}
	for name, takeBack := range map[string]func(t *testing.T, gateway *node, copied certs.Folder, older, newer *users.List){
		"at another log": func(_ *testing.T, gateway *node, _ certs.Folder, older, newer *users.List) {
			gateway.takeUsers(ash, string(newer.Marshal()))
			gateway.takeUsers(ash, string(older.Marshal()))
		},
		"here": func(t *testing.T, gateway *node, copied certs.Folder, older, newer *users.List) {
			refile(t, gateway, copied, newer.Marshal())
			refile(t, gateway, copied, older.Marshal())
		},
		"by a release that writes no serial": func(t *testing.T, gateway *node, copied certs.Folder, older, newer *users.List) {
			refile(t, gateway, copied, newer.Marshal())
			refile(t, gateway, copied, older.Roster())
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			_, _, gateway, copied := withLeaver(t)
			gateway.spawn(gateway.spreadLayouts)
			older := gateway.keys.Users()
			newer := older.Without("leaver")
			gateway.takeUsers(chi, string(newer.Marshal()))
			if by, doubted := gateway.keys.Status().OverruledBy, gateway.keys.DoubtedUsers(); by != chi || len(doubted) > 0 {
				t.Fatalf("the gateway is overruled by %q, and doubts %v", by, doubted)
			}
			takeBack(t, gateway, copied, older, newer)
			await(t, "the user to be admitted again", func() bool { return gateway.admits("leaver") })
			if by := gateway.keys.Status().OverruledBy; by != "" {
				t.Errorf("the gateway is still overruled by %s", by)
			}
		})
	}
}

// Neither process spreads layouts here, as if the first comparison after a cut or a restart were still to come.
func TestAGatewayHearsOfARemovalBeforeAnythingElseFromALog(t *testing.T) {
	t.Parallel()
	c, office, gateway, _ := withLeaver(t)
	must(t, office.RemoveUser("leaver"))
	awaitDelivery(t, startSecure(t, c, ash, office, ash), gateway, "ash leads")
	if gateway.admits("leaver") {
		t.Error("the gateway could follow that log, and still admits the user")
	}
}
