package demo

import (
	"context"
	"fmt"
	"log/slog"
	"os"

	"holdout/internal/auth/certs"
	"holdout/internal/cluster"
	"holdout/internal/lab/load"
	"holdout/internal/net/adminrpc"
	"holdout/internal/operator/setup"
	"holdout/internal/process"
)

// dashboardIdentity is the name in the dashboard's certificate. No layout has it,
// so that key opens nothing.
const dashboardIdentity cluster.Process = "dashboard/gateway"

func (d *Demo) office() setup.Office { return setup.Office{Keys: certs.Beside(d.path(clusterFile))} }

// prepareKeys makes the keys of a secure demo, unless it has them.
func (d *Demo) prepareKeys() (err error) {
	office := d.office()
	switch has := office.Keys.Exists(); {
	case !d.options.Secure && has:
		return fmt.Errorf("the demo in %s has keys; give --secure, or delete %s and %s", d.options.Dir, office.Keys, office.Private())
	case !d.options.Secure:
		return nil
	case !has:
		if err := office.Found(d.Cluster()); err != nil {
			return err
		}
	}
	if err := office.Issue(d.Cluster(), []cluster.Process{dashboardIdentity}, []string{"127.0.0.1", "localhost"}, certs.DefaultLife); err != nil {
		return err
	}
	if d.keys, err = certs.Open(office.Keys, d.Cluster().ID, dashboardIdentity); err != nil {
		return err
	}
	ctx, stop := context.WithCancel(context.Background())
	go d.keys.Watch(ctx, slog.New(slog.DiscardHandler))
	d.undo = append(d.undo, stop)
	return nil
}

// issueIfNew gives a process that was added to a secure demo its certificate.
func (d *Demo) issueIfNew(c *cluster.Cluster, p cluster.Process) error {
	if _, err := os.Stat(d.office().Keys.KeyFile(p)); d.keys == nil || err == nil {
		return nil
	}
	return d.office().Issue(c, []cluster.Process{p}, nil, certs.DefaultLife)
}

func (d *Demo) asProcess() process.Config {
	return process.Config{Layout: cluster.NewLive(d.Cluster()), Self: dashboardIdentity, Keys: d.keys}
}

func (d *Demo) url(address string) string {
	if d.keys != nil {
		return "https://" + address
	}
	return "http://" + address
}

// OperatorOf reaches the processes of the demo in dir, as its first admin if it has
// keys. Should those be unreadable, each request says that it needs a login.
func OperatorOf(dir string, c *cluster.Cluster) *adminrpc.Client {
	client := adminrpc.NewClient(c)
	if trust, access := firstAdmin(dir); access != nil {
		client.Access = adminrpc.AsUser(trust, c.ID, access.Login)
	}
	return client
}

// firstAdmin gives nothing for a demo without keys.
func firstAdmin(dir string) (certs.Trust, *load.Access) {
	office := setup.Office{Keys: certs.Beside(ClusterFile(dir))}
	trust, err := office.Keys.Authorities()
	if err != nil {
		return nil, nil
	}
	login, _ := setup.ReadLogin(setup.FirstAdmin, office.SecretFile(setup.FirstAdmin))
	return trust, &load.Access{Keys: office.Keys, Login: login, SendsSecret: true}
}
