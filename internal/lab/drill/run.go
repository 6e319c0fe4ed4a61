package drill

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/lab/demo"
	"holdout/internal/lab/load"
	"holdout/internal/lab/oracle"
)

// patience bounds every wait for the cluster. It is far above what anything should
// take: how soon things happen is for the promises and the aims to judge.
const patience = 3 * time.Minute

// Options say how to run a variant.
type Options struct {
	// Demo.Binary must be given. Demo.Dir must not exist yet. It is removed afterwards, unless the drill failed.
	Demo  demo.Options
	Load  load.Options // but for its gateways
	Short bool
	// Lab is the holdout-lab binary, in which a bad neighbour runs.
	Lab string
	// From is the binary of an older release, for the upgrade drill. By default it is Demo.Binary itself.
	From string
	// Seed decides the schedule's choices. Zero draws one.
	Seed uint64
	// Log, if given, gets a line for each step.
	Log io.Writer
}

// DefaultLoad is the benchmark's mix, at a rate that leaves a workstation half idle.
func DefaultLoad() load.Options {
	o := load.DefaultOptions()
	o.WriteRate, o.ReadRate, o.Patience = 5000, 20_000, patience
	return o
}

// Run starts a cluster, takes it through a variant, mends it and judges it.
// An error means that the drill could not begin.
func Run(ctx context.Context, v Variant, o Options) (*Result, error) {
	if _, err := os.Stat(o.Demo.Dir); err == nil {
		return nil, fmt.Errorf("%s exists; a drill needs a new folder, because it destroys what is in it", o.Demo.Dir)
	}
	settings := cluster.DefaultSettings()
	if v.Settings != nil {
		v.Settings(&settings)
	}
	if v.Load != nil {
		v.Load(&o.Load)
	}
	o.Demo.Settings, o.Log, o.Seed = &settings, cmp.Or(o.Log, io.Discard), cmp.Or(o.Seed, 1+rand.Uint64N(1e6))
	o.Demo.FaultyDisks, o.Demo.OnlySyncs, o.Load.Pace = v.FaultyDisks, v.OnlySyncs, new(load.Pace)
	if v.Regions {
		o.Demo.Regions, o.Demo.Gateways = true, max(2, o.Demo.Gateways)
		if o.Short {
			o.Demo.Stores = cmp.Or(o.Demo.Stores, 1)
		}
	}
	servers := o.Demo
	if v.Upgrades {
		servers.Binary = o.installed()
		if err := o.install(o.From); err != nil {
			return nil, err
		}
	}
	defer demo.PutLinksFirst()()
	d, err := demo.Start(servers)
	if err != nil {
		return nil, err
	}
	result, err := runOn(ctx, d, v, o)
	if (err != nil || !result.Passed) && ctx.Err() == nil {
		demo.QuitServers(o.Demo.Dir)
	}
	d.Close()
	if err != nil || !result.Passed {
		return result, err
	}
	result.Folder = ""
	return result, os.RemoveAll(o.Demo.Dir)
}

func runOn(ctx context.Context, d *demo.Demo, v Variant, o Options) (*Result, error) {
	starting, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if _, err := d.AwaitWritable(starting); err != nil {
		return nil, err
	}
	o.Load.Gateways = load.GatewaysOf(d.Cluster())
	trial, err := oracle.Begin(ctx, o.Load)
	if err != nil {
		return nil, err
	}
	result := &Result{Name: v.Name, About: v.About, Short: o.Short, Seed: o.Seed, Began: time.Now(), Folder: o.Demo.Dir}
	s := &Stage{
		Trial: trial, Demo: d, Short: o.Short, Random: rand.New(rand.NewPCG(o.Seed, 0)),
		ctx: ctx, options: o, result: result, watch: startWatch(d.Operator(), o.Demo.Dir, trial),
	}
	s.perform(func(s *Stage) { s.settleIn(); v.Schedule(s) })
	s.perform((*Stage).mend)
	result.Length = s.Now()
	s.logf("auditing")
	s.watch.stop()
	audited := demo.YieldToServers()
	result.Findings = trial.Finish()
	audited()
	if s.stalls != nil { // only now, since the last requests may have met a stall
		s.stalls.Stop()
	}
	s.noteCrashes()
	result.States, result.Events, result.Memory = s.watch.states, s.watch.events, s.watch.memory
	s.conclude()
	return result, nil
}

// abandoned is the panic that ends a schedule that cannot go on.
type abandoned struct{ error }

func (s *Stage) perform(schedule func(*Stage)) {
	defer func() {
		switch p := recover().(type) {
		case nil:
		case abandoned:
			s.trouble(p.Error())
		default:
			s.Demo.Close()
			panic(p)
		}
	}()
	schedule(s)
}

// settleIn gives leadership time to find its place, and the page a calm start.
func (s *Stage) settleIn() {
	if c := s.Demo.Cluster(); len(c.Regions()) > 0 {
		s.awaitRegions(c.SiteDomains()...)
	} else {
		s.AwaitVoters(len(c.Sites))
	}
	s.Wait(s.Pick(10*time.Second, time.Second))
}

// mend undoes all faults, so that every outcome can be learned and audited.
func (s *Stage) mend() {
	s.noteCrashes()
	s.options.Load.Pace.Set(1)
	s.mendDisks()
	errs := []error{s.Demo.Inject(demo.Fault{Verb: "heal"})}
	for _, place := range s.Demo.Cluster().Places() {
		for _, verb := range []string{"resume", "start"} {
			errs = append(errs, s.Demo.Inject(demo.Fault{Verb: verb, Args: []string{place}}))
		}
	}
	s.must(errors.Join(errs...))
	s.AwaitWritable()
	s.Wait(s.Pick(3*time.Second, time.Second))
}

func (s *Stage) conclude() {
	r := s.result
	for _, measure := range s.aims {
		r.Aims = append(r.Aims, measure(r))
	}
	r.Passed = len(r.Troubles) == 0
	for _, v := range r.Verdicts {
		r.Passed = r.Passed && !v.Failed()
	}
}
