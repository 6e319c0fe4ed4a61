package lognode

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"

	"holdout/internal/cluster"
	"holdout/internal/net/transport"
	"holdout/internal/process"
	"holdout/internal/storage/datadir"
	"holdout/internal/storage/wal"
	"holdout/internal/voting"
	"holdout/internal/voting/protocol"
)

// logFolder is where the log lives, within the process's folder.
const logFolder = "wal"

// asidePrefix begins the name of a damaged log's folder.
const asidePrefix = logFolder + "-damaged-"

// Needs reports whether a log's vote rests on a path within its folder.
func Needs(name string) bool {
	return name == logFolder || filepath.Dir(name) == logFolder && !wal.IsSpare(name)
}

func votingConfig(cfg process.Config) voting.Config {
	core := cfg.Layout.Current().Voting()
	core.Host, core.Seed, core.MarkSeed = cfg.Layout.Current().HostOf(cfg.Self.Place()), rand.Uint64(), rand.Uint64()
	return core
}

func openLog(cfg process.Config) (*wal.Log, error) {
	log, err := wal.Open(filepath.Join(cfg.Dir, logFolder), wal.Options{FS: cfg.Disk(), Stamp: cfg.Stamp(), LogBytes: cfg.Layout.Current().Settings.LogBytes})
	if err != nil {
		return nil, err
	}
	if state, used := log.State(); used && state.Self.Host() != votingConfig(cfg).Host { // release 1.1.0 wrote no stamps
		return nil, errors.Join(fmt.Errorf("its last segment is another site's: %w", wal.ErrDamaged), log.Close())
	}
	// The loss of the oldest segments looks like a trim, but none takes an entry that was not applied.
	if state, _ := log.State(); state.Applied < log.Base().Index {
		err = fmt.Errorf("its oldest segments are missing: it begins after %v, and was applied up to %d: %w", log.Base(), state.Applied, wal.ErrDamaged)
		return nil, errors.Join(err, log.Close())
	}
	return log, nil
}

// Format prepares the folder of a founding member of a new cluster. Never use
// it on a replacement disk: that one must not speak with its predecessor's vote.
func Format(cfg process.Config) error {
	if era := cfg.Layout.Current().Era.Number; era != 0 {
		return fmt.Errorf("the cluster file describes a running cluster, in era %d; a new cluster needs a file from `holdout init`", era)
	}
	dir, err := cfg.OpenFolder(cluster.RoleLog)
	if err != nil {
		return err
	}
	defer dir.Close()
	log, err := openLog(cfg)
	if err != nil {
		return err
	}
	if _, used := log.State(); used {
		err = fmt.Errorf("%s holds a log already; a new cluster needs an empty folder", cfg.Dir)
	} else {
		err = log.Append([]protocol.Write{firstWrite(cfg)})
	}
	return errors.Join(err, log.Close())
}

func firstWrite(cfg process.Config) protocol.Write {
	if cfg.Layout.Current().RestoredFrom != "" {
		return voting.RestoredGenesis(votingConfig(cfg))
	}
	return voting.Genesis(votingConfig(cfg))
}

// Open locks the folder, recovers the log and binds the peer address.
func Open(cfg process.Config) (*Server, error) {
	dir, err := cfg.OpenFolder(cluster.RoleLog)
	if err != nil {
		return nil, err
	}
	events := newEventLog(cfg)
	defer events.flush() // even if it fails: no later start will tell what this one did to the disk
	log, err := recoverLog(cfg, events)
	if err == nil {
		log, err = enterEra(cfg, log, events)
	}
	if err != nil {
		return nil, errors.Join(err, dir.Close())
	}
	net, err := transport.Listen(cfg)
	if err != nil {
		return nil, errors.Join(err, log.Close(), dir.Close())
	}
	return newServer(cfg, dir, log, net, events), nil
}

// recoverLog opens the log. One whose end is damaged may have forgotten a vote or an
// acknowledgement, so the site returns as if on a new disk, under a new ID.
func recoverLog(cfg process.Config, events *eventLog) (*wal.Log, error) {
	log, err := openLog(cfg)
	if errors.Is(err, wal.ErrDamaged) {
		aside, asideErr := setAside(cfg, asidePrefix)
		if asideErr != nil {
			return nil, errors.Join(err, asideErr)
		}
		events.addf("damaged log", "moved the log to %s, which can be deleted once this site votes again; it failed with: %v", aside, err)
		log, err = openLog(cfg)
	}
	if err != nil {
		return nil, err
	}
	if _, used := log.State(); !used {
		events.add("empty disk", "starting on an empty log; this site will vote once a leader has brought it up to date")
		if err := log.Append([]protocol.Write{voting.Blank(votingConfig(cfg).Host, rand.Uint64())}); err != nil {
			return nil, errors.Join(wal.StopError("write", err), log.Close())
		}
	}
	return log, nil
}

// damage explains a log that is empty because it was set aside, until a leader has filled it.
func (s *Server) damage(core voting.Status) string {
	if core.Members.Sites != 0 {
		return ""
	}
	names, _ := s.folder.Files().List(s.folder.Path()) // a folder that cannot be listed explains nothing
	aside := slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, asidePrefix) })
	if len(aside) == 0 {
		return ""
	}
	latest := filepath.Join(s.folder.Path(), slices.Max(aside))
	return fmt.Sprintf("its log was damaged, and moved to %s; another voter must refill it, or the folder be restored", latest)
}

// setAside keeps a log that cannot be used: what it holds may be nowhere else.
func setAside(cfg process.Config, prefix string) (string, error) {
	aside := filepath.Join(cfg.Dir, prefix+cfg.Clock.Wall().UTC().Format("20060102T150405.000"))
	if err := cfg.Disk().Rename(filepath.Join(cfg.Dir, logFolder), aside); err != nil {
		return "", err
	}
	return aside, datadir.SyncDirOn(cfg.Disk(), cfg.Dir)
}
