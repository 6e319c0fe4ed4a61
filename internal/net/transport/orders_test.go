package transport

import (
	"errors"
	"slices"
	"testing"

	"holdout/internal/auth/certs"
	"holdout/internal/auth/users"
	"holdout/internal/cluster"
	"holdout/internal/format"
	"holdout/internal/lab/known"
	"holdout/internal/lab/ports"
	"holdout/internal/net/adminrpc"
	"holdout/internal/operator/setup"
	"holdout/internal/voting/recovery"
)

func cleared() bool { return false }

// recovered gives a cluster with keys, and its layout after a recovery that the first admin has ordered.
func recovered(t *testing.T) (before, after *cluster.Cluster, office setup.Office) {
	before = cluster.Loopback([]string{"ash", "chi"}, []string{"nyc", "den"}, 1, ports.Reserve(t))
	before.Format, office = format.Oldest, newOffice(t, before)
	after = before.InEra(recovery.Era{Number: 101})
	after.Order = signedBy(t, office, setup.FirstAdmin, after)
	return before, after, office
}

func signedBy(t *testing.T, office setup.Office, user string, c *cluster.Cluster) string {
	login, err := setup.ReadLogin(user, office.SecretFile(user))
	must(t, err)
	return adminrpc.AsUser(nil, c.ID, login).Order(c)
}

// agreeWith has a host hear a peer name the same era, and stops that peer.
func agreeWith(t *testing.T, host, peer *node) {
	must(t, host.compareWith(t.Context(), host.peer(peer.self)))
	peer.Close()
}

// Ash runs, and has heard the knower agree. It would not stop on that one's word.
func TestTheOrderForARecoveryStopsWhoeverReachesOneWhoHasIt(t *testing.T) {
	t.Parallel()
	for _, knower := range []cluster.Process{"nyc/witness", "nyc/gateway", "chi/store-0"} {
		t.Run(string(knower), func(t *testing.T) {
			t.Parallel()
			before, after, office := recovered(t)
			leader := startSecure(t, before, ash, office, ash)
			agreeWith(t, leader, startSecure(t, before, knower, office, knower))
			startSecure(t, after, knower, office, knower) // which calls nobody by itself
			await(t, "the leader to stop", func() bool {
				leader.Send(knower, Control, []byte("a heartbeat"))
				return slices.Equal(leader.Superseding(cleared), []cluster.Process{knower})
			})
		})
	}
}

func TestTheOrderForARecoveryIsPassedOnInTheOldEra(t *testing.T) {
	t.Parallel()
	before, after, office := recovered(t)
	knower, between := startSecure(t, after, "nyc/witness", office, "nyc/witness"), startSecure(t, before, "den/gateway", office, "den/gateway")
	agreeWith(t, between, knower)
	leader := startSecure(t, before, ash, office, ash)
	await(t, "the news to reach the leader", leader.Outlived)
	if era := leader.layout.Ordered(); era != after.Era.Number {
		t.Errorf("the leader would tell an operator of era %d, and has seen the order of era %d", era, after.Era.Number)
	}
}

// Gateways have nothing to say to each other, and this one gets the order only after it was fenced.
func TestAGatewayThatGetsTheOrderCallsEverybody(t *testing.T) {
	t.Parallel()
	before, after, office := recovered(t)
	knower := startSecure(t, before.InEra(after.Era), "nyc/gateway", office, "nyc/gateway")
	knower.spawn(knower.spreadLayouts)
	other := startSecure(t, before, "den/gateway", office, "den/gateway")
	must(t, knower.layout.Adopt(after))
	await(t, "the news to reach the other gateway", other.Outlived)
}

func TestOnlyAnAdminCanOrderARecovery(t *testing.T) {
	t.Parallel()
	before, after, office := recovered(t)
	must(t, office.AddUser("payments", users.ReadWrite))
	leader := startSecure(t, before, ash, office, ash)
	agreeWith(t, leader, startSecure(t, before, "nyc/witness", office, "nyc/witness"))
	other := before.InEra(recovery.Era{Number: 201})
	for _, forged := range []string{"", "unsigned", "admin x", after.Order, signedBy(t, office, "payments", other), signedBy(t, newOffice(t, before), setup.FirstAdmin, other)} {
		claimed := other.Clone()
		claimed.Order = forged
		agreeWith(t, leader, startSecure(t, claimed, "nyc/witness", office, "nyc/witness"))
		if peers := leader.Superseding(cleared); len(peers) > 0 || len(leader.InLaterEra()) != 1 {
			t.Errorf("a thief with the order %q stops a log that runs, or was not heard: %v", forged, peers)
		}
	}
}

// This is why a host that restarts cannot insist on a signature, and so can be kept out by a thief.
func TestARestartedHostHeedsAnOrderThatItCannotCheck(t *testing.T) {
	t.Parallel()
	before, after, office := recovered(t)
	must(t, office.ResetUser(setup.FirstAdmin))
	restored := startSecure(t, before, "nyc/witness", office, "nyc/witness")
	agreeWith(t, restored, startSecure(t, after, "nyc/gateway", office, "nyc/gateway"))
	if restored.Outlived() {
		t.Error("a secret that was reset still signs orders")
	}
	if len(restored.Superseding(func() bool { return true })) == 0 {
		t.Error("the witness takes part in the old era, though its gateway has told it of the new one")
	}
}

// countersigned gives a recovered cluster's first layout, with the signature of a process added to its order.
func countersigned(t *testing.T, first *cluster.Cluster, office setup.Office, by cluster.Process) *cluster.Cluster {
	ring, err := certs.Open(office.Keys, first.ID, by)
	must(t, err)
	first = first.Clone()
	must(t, Countersign(first, ring))
	return first
}

func TestAnOrderOutlivesItsSignersSecret(t *testing.T) {
	t.Parallel()
	before, after, office := recovered(t)
	after = countersigned(t, after, office, "chi/log")
	must(t, office.ResetUser(setup.FirstAdmin))
	leader := startSecure(t, before, ash, office, ash)
	agreeWith(t, leader, startSecure(t, before, "nyc/witness", office, "nyc/witness"))
	agreeWith(t, leader, startSecure(t, after, "nyc/witness", office, "nyc/witness"))
	if !leader.Outlived() {
		t.Error("the old leader has seen the order, and goes on")
	}
}

func TestOnlyALogOfTheClusterCanCountersignAnOrder(t *testing.T) {
	t.Parallel()
	before, after, office := recovered(t)
	before.Format, after.Format, after.Order = format.Fourth, format.Fourth, "admin x"
	leader := startSecure(t, before, ash, office, ash)
	genuine := order{era: after.Era.Number, signed: countersigned(t, after, office, "chi/log").Order}
	for name, forged := range map[string]order{
		"a witness's":         {era: genuine.era, signed: countersigned(t, after, office, "nyc/witness").Order},
		"a gateway's":         {era: genuine.era, signed: countersigned(t, after, office, "nyc/gateway").Order},
		"a store's":           {era: genuine.era, signed: countersigned(t, after, office, "chi/store-0").Order},
		"another authority's": {era: genuine.era, signed: countersigned(t, after, newOffice(t, before), "chi/log").Order},
		"another era's":       {era: genuine.era + 100, signed: genuine.signed},
		"a truncated":         {era: genuine.era, signed: genuine.signed[:len(genuine.signed)/2]},
	} {
		if leader.isGenuine(forged) {
			t.Errorf("%s signature passes", name)
		}
	}
	if !leader.isGenuine(genuine) {
		t.Error("the founder's signature does not pass")
	}
	without := before.Clone()
	without.Version, without.Sites, without.Retired = 1, without.Sites[:1], []cluster.Retired{{Name: "chi", Host: before.HostOf("chi")}}
	if must(t, leader.layout.Adopt(without)); leader.isGenuine(genuine) {
		t.Error("the signature of a retired log passes")
	}
}

// The order is genuine, but of an authority and an admin that this log no longer has.
// That makes it the forgery of the test above in all that the log can check.
func TestAnOrderOutlivesBothItsSigners(t *testing.T) {
	t.Parallel()
	before, after, office := recovered(t)
	before.Format, after.Format = format.Fourth, format.Fourth
	genuine := order{era: after.Era.Number, signed: countersigned(t, after, office, "chi/log").Order}
	must(t, errors.Join(office.ResetUser(setup.FirstAdmin), office.AddAuthority(before), office.SwitchAuthority(before)))
	leader := startSecure(t, before, ash, office, ash)
	if !leader.isGenuine(genuine) {
		t.Fatal("the order is void while its authority is still trusted")
	}
	must(t, office.DropAuthorities())
	var seen error
	if reload(t, leader); !leader.isGenuine(genuine) {
		seen = errors.New("the order is void")
	}
	known.Limit(t, "reset-admin-voids-the-recovery-order", "is void", seen)
}
