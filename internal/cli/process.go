package cli

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"syscall"

	"github.com/spf13/cobra"

	"holdout/internal/clock"
	"holdout/internal/cluster"
	"holdout/internal/process"
	"holdout/internal/stderr"
	"holdout/internal/storage/backuprepo"
	"holdout/internal/storage/datadir"
)

// ProcessFlags say which process of which cluster a command is, and where it keeps its state.
type ProcessFlags struct {
	ClusterFile, Dir string
	log              logFlags
}

func (f *ProcessFlags) Register(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.ClusterFile, "cluster", "", "the cluster file, the same on every machine")
	cmd.Flags().StringVar(&f.Dir, "dir", "", "the folder for all of this process's state")
	f.log.register(cmd)
	cmd.MarkFlagRequired("cluster")
	cmd.MarkFlagRequired("dir")
}

func (f *ProcessFlags) Process(name string) (process.Config, error) {
	return f.ProcessFrom(cluster.Load, name)
}

func (f *ProcessFlags) ProcessFrom(load func(path string) (*cluster.Cluster, error), name string) (process.Config, error) {
	c, err := load(f.ClusterFile)
	if err != nil {
		return process.Config{}, err
	}
	if !cluster.Process(name).WellFormed() {
		return process.Config{}, fmt.Errorf("%q is not the name of a process; there are %v", name, c.Processes())
	}
	if c.Backup != nil {
		if err := backuprepo.CheckSettings(*c.Backup); err != nil {
			return process.Config{}, fmt.Errorf("cluster file %s: [backup]: %w", f.ClusterFile, err)
		}
	}
	p := process.Config{Layout: cluster.NewLive(c), Self: cluster.Process(name), Dir: f.Dir, Clock: clock.System()}
	if p.Logger, err = f.log.logger(stderr.Writer); err != nil {
		return p, err
	}
	p.Logger = p.Logger.With("process", p.Self)
	slog.SetDefault(p.Logger) // for libraries
	for _, amendment := range c.Amendments {
		p.Logger.Warn("settings: " + amendment)
	}
	syscall.Umask(0o077) // Pebble's file system, which every server writes through, takes no mode for a file
	if err := datadir.MakePrivate(f.ClusterFile); err != nil {
		p.Logger.Warn("every user of this machine can read hash_secret in the cluster file; let only this process's user or group read it", "error", err)
	}
	return p, nil
}

// DetachLog is a server's first step. From then on, nothing that it logs waits for whatever reads that.
func (f *ProcessFlags) DetachLog(name string) {
	stderr.Detach(func(dropped uint64) []byte {
		var line bytes.Buffer
		if logger, err := f.log.logger(&line); err == nil {
			logger.Error("dropped lines of this log, because its reader was stalled or gone", "process", name, "lines", dropped)
		}
		return line.Bytes()
	})
}

// logFlags say how a server writes its log, which goes to standard error.
type logFlags struct{ format, level string }

func (f *logFlags) register(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.format, "log-format", "text", "text (key=value) or json")
	cmd.Flags().StringVar(&f.level, "log-level", "info", "the least that is logged: debug, info, warn or error")
}

func (f *logFlags) logger(to io.Writer) (*slog.Logger, error) {
	var level slog.Level
	if level.UnmarshalText([]byte(f.level)) != nil {
		return nil, fmt.Errorf("--log-level is debug, info, warn or error, not %q", f.level)
	}
	options := &slog.HandlerOptions{Level: level}
	switch f.format {
	case "text":
		return slog.New(slog.NewTextHandler(to, options)), nil
	case "json":
		return slog.New(slog.NewJSONHandler(to, options)), nil
	}
	return nil, fmt.Errorf("--log-format is text or json, not %q", f.format)
}
