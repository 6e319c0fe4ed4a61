// Package demo runs a whole cluster on one machine, and breaks it on request.
//
// The servers are the production ones, each a child process with its own sockets
// and folder. Link faults happen outside them, in package links. Only the clock
// fault reaches inside, through a flag that nothing but the demo passes.
//
// A demo's folder holds:
//
//	cluster.toml     the cluster file; its [settings] may be edited between runs
//	demo.json        addresses and pids, for scripts (see Manifest)
//	PLACE/PROCESS/   all the state of one process
//	keys/, private/  only with --secure: see package setup
//	logs/            what each process printed
//	clocks/          the files behind the clock fault
package demo

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"holdout/internal/auth/certs"
	"holdout/internal/cluster"
	"holdout/internal/cluster/demodir"
	"holdout/internal/lab/disks"
	"holdout/internal/lab/links"
	"holdout/internal/lab/skew"
	"holdout/internal/lab/topology"
	"holdout/internal/net/adminrpc"
	"holdout/internal/operator/admin"
	"holdout/internal/storage/datadir"
)

// What a demo uses unless told otherwise.
const (
	DefaultBasePort = 7000
	DefaultStores   = 2
)

// Options says how to run a demo. The zero value of each field is its default.
type Options struct {
	Dir      string
	BasePort int  // the demo uses ports from here to 499 higher
	Stores   int  // a site; by default as many as the data in Dir has
	Copies   int  // of each partition in a site; likewise
	Gateways int  // at each entry point; likewise
	Regions  bool // a new demo has the places of topology.Regions
	NoDelay  bool // links have no delay, though they still take faults
	Secure   bool // with keys: TLS and logins everywhere
	// FaultyDisks gives each process a Disk. Every read, write and sync of a file then takes longer.
	// That is why it is off. Turn it on in tests that make a disk fail or stall. See journal/disk-faults.md.
	FaultyDisks bool
	// OnlySyncs limits those disks' faults to syncs. Nothing else then takes longer, which a load at the peak needs.
	OnlySyncs bool
	// Restore is the folder of a backup or the location of a repository, for a new demo to start from.
	// Until is the moment in that repository, and Identity the file with its secret key.
	Restore, Until, Identity string
	Unproven                 bool // see backup.Choice
	// Import makes a new demo an importing one.
	Import bool
	// BackupTo is where the demo is to keep its own backups. Nil leaves that as the cluster file has it.
	BackupTo *cluster.Backup
	// Binary is the holdout executable that runs the servers; by default this one. It is
	// looked up at each start, so an upgrade can replace it. A new cluster has its newest format.
	Binary string
	// Settings replaces those in Dir's cluster file.
	Settings *cluster.Settings
	// Notices gets a line for each fault and each process that ends unasked.
	Notices io.Writer
}

// Demo is a running demo. Its methods are safe for concurrent use.
type Demo struct {
	options Options
	cluster atomic.Pointer[cluster.Cluster] // changes under mu, once each of its processes has a child
	keys    *certs.Ring                     // the dashboard's; nil unless Secure
	notices *log.Logger
	links   *links.Network

	following sync.Mutex // held while taking up a layout
	follows   bool

	traffic traffic

	closeOnce sync.Once
	undo      []func() // what Close has to do, last first

	mu        sync.Mutex
	children  map[cluster.Process]*child // the latest start of each
	clocks    map[string]*skew.Knob      // by place
	disks     map[cluster.Process]*disks.Disk
	published bool // demo.json exists
	closing   bool
}

// Start creates a cluster in the folder, or takes up the one that is there, and
// starts its processes. It does not wait for a leader: see AwaitWritable.
func Start(options Options) (*Demo, error) {
	if err := options.complete(); err != nil {
		return nil, err
	}
	d := &Demo{
		options:  options,
		notices:  log.New(options.Notices, "", log.Ltime),
		clocks:   map[string]*skew.Knob{},
		disks:    map[cluster.Process]*disks.Disk{},
		children: map[cluster.Process]*child{},
	}
	for _, step := range []func() error{checkFileLimit, d.claimDir, d.prepareCluster, d.awaitFolders, d.prepareKeys, d.startLinks, d.startChildren, d.startFollowing, d.startControl} {
		if err := step(); err != nil {
			d.Close()
			return nil, err
		}
	}
	return d, nil
}

func (o *Options) complete() (err error) {
	o.BasePort = cmp.Or(o.BasePort, DefaultBasePort)
	o.Notices = cmp.Or(o.Notices, io.Discard)
	if o.BasePort < 1 || o.BasePort+PortCount > 1<<16 {
		return fmt.Errorf("the base port must be from 1 to %d, not %d", 1<<16-PortCount, o.BasePort)
	}
	if o.Stores < 0 || o.Stores > maxStores {
		return fmt.Errorf("a site of the demo can have from 1 to %d stores, not %d", maxStores, o.Stores)
	}
	if o.Regions && o.Stores > maxStoresWithRegions {
		return fmt.Errorf("with --regions, a site of the demo can have from 1 to %d stores, not %d", maxStoresWithRegions, o.Stores)
	}
	if o.Gateways < 0 || o.Gateways > maxGateways {
		return fmt.Errorf("an entry point of the demo can have from 1 to %d gateways, not %d", maxGateways, o.Gateways)
	}
	if o.Binary == "" {
		if o.Binary, err = os.Executable(); err != nil {
			return err
		}
	}
	o.Dir, err = filepath.Abs(cmp.Or(o.Dir, demodir.Default))
	return err
}

// Cluster describes the demo's cluster as it is now. Do not change it.
func (d *Demo) Cluster() *cluster.Cluster { return d.cluster.Load() }

// Operator reaches the admin addresses of the demo's processes.
func (d *Demo) Operator() *adminrpc.Client { return OperatorOf(d.options.Dir, d.Cluster()) }

// Close ends every process and frees the ports and the folder. The data stays.
func (d *Demo) Close() {
	d.closeOnce.Do(func() {
		for i := len(d.undo) - 1; i >= 0; i-- {
			d.undo[i]()
		}
	})
}

// checkFileLimit spares the user a demo that hangs: each connection between two places takes two descriptors here.
func checkFileLimit() error {
	const fewest = 4096
	var limit syscall.Rlimit // which Go has raised as far as it may
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) == nil && limit.Cur < fewest {
		return fmt.Errorf("the demo needs to open %d files, and may open only %d; raise `ulimit -n`, or give a container `--ulimit nofile=%[1]d`", fewest, limit.Cur)
	}
	return nil
}

func (d *Demo) claimDir() error {
	lock, err := datadir.Lock(d.options.Dir)
	if errors.Is(err, datadir.ErrInUse) {
		return fmt.Errorf("folder %s is in use by another demo; stop that one, or give another --dir", d.options.Dir)
	}
	if err != nil {
		return err
	}
	d.undo = append(d.undo, func() { lock.Close() })
	if err := os.Remove(d.path(manifestFile)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return errors.Join(os.MkdirAll(d.path(logsDir), 0o700), datadir.MakePrivate(d.path(logsDir)), os.MkdirAll(d.path(clocksDir), 0o755))
}

// equip gives a clock to each place and a disk to each process that lacks one.
func (d *Demo) equip(c *cluster.Cluster) (err error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, p := range c.Processes() {
		if d.options.FaultyDisks && d.disks[p] == nil {
			d.disks[p] = &disks.Disk{OnlySyncs: d.options.OnlySyncs}
		}
		if place := p.Place(); d.clocks[place] == nil {
			if d.clocks[place], err = skew.Create(d.path(clocksDir, place)); err != nil {
				return err
			}
		}
	}
	return nil
}

// Disk is what a process keeps its folder on. It is nil without Options.FaultyDisks.
func (d *Demo) Disk(p cluster.Process) *disks.Disk {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.disks[p]
}

func (d *Demo) startLinks() (err error) {
	roundTrip := topology.RoundTrip
	if d.options.NoDelay {
		roundTrip = func(string, string) time.Duration { return 0 }
	}
	if d.links, err = links.Start(d.Cluster(), roundTrip); err != nil {
		return err
	}
	d.undo = append(d.undo, d.links.Close)
	return nil
}

func (d *Demo) startControl() error {
	stop, err := admin.ServeHTTP(d.asProcess(), dashboardAddress(d.Cluster()), d.controlHandler())
	if err != nil {
		return err
	}
	d.undo = append(d.undo, d.traffic.stop, stop)
	return nil
}
