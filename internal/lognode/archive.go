package lognode

import (
	"context"
	"errors"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"holdout/internal/api/logapi"
	"holdout/internal/cluster"
	"holdout/internal/lognode/archiver"
	"holdout/internal/logpos"
	"holdout/internal/net/adminrpc"
	"holdout/internal/process"
	"holdout/internal/storage/datadir"
	"holdout/internal/storage/objstore"
	"holdout/internal/voting/protocol"
)

// runArchiver copies the released log into the backup repository, if the cluster file names one.
func (s *Server) runArchiver(ctx context.Context) error {
	settings := s.layout.Current().Backup
	if settings == nil {
		<-ctx.Done()
		return nil
	}
	bucket, err := objstore.Open(settings.URL)
	if err != nil {
		return err
	}
	noted, note := s.repositoryNote(strings.TrimSuffix(bucket.String()+"\n"+objstore.Endpoint(bucket), "\n"))
	a := archiver.New(archiver.Config{
		Found: noted, OnFound: note, AnotherLogHas: s.anotherLogHas, TakeSnapshot: s.takeSnapshot,
		Layout: s.layout, Site: s.site, Bucket: bucket, Log: s.log, Logger: s.logger,
		Released: func() (logpos.Position, bool) {
			progress, _ := s.voter.watch()
			return progress.released, progress.leading
		},
	})
	s.archiver.Store(a)
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		a.Run(ctx)
	}()
	<-ctx.Done()
	select {
	case <-ended:
	case <-time.After(time.Second): // a shared directory that hangs must not keep the log from stopping, or from beginning a new era
	}
	return nil
}

// keepForArchive hands the archiver the entries that some writes are about to drop by starting the log over.
func (s *Server) keepForArchive(writes []protocol.Write) {
	if a := s.archiver.Load(); a != nil && slices.ContainsFunc(writes, func(w protocol.Write) bool { return w.Reset != logpos.Position{} }) {
		frozen := s.log.Frozen()
		a.KeepDropped(frozen, frozen.Last().Index)
	}
}

// A Snapshotter has the stores add a snapshot to the cluster's repository. That is the operator's code, which no server imports.
type Snapshotter func(context.Context, *adminrpc.Client) error

func (s *Server) takeSnapshot(ctx context.Context) error {
	if s.Snapshotter == nil {
		return errors.ErrUnsupported
	}
	return s.Snapshotter(ctx, s.peers())
}

// peerStatusTimeout allows for a new connection, and for the leader's round trip to a quorum.
const peerStatusTimeout = 3 * time.Second

// peerClient reaches the other processes through this one's sockets, which may be simulated.
func peerClient(cfg process.Config) *adminrpc.Client {
	client := adminrpc.ClientOf(cfg)
	client.Dial = func(ctx context.Context, _, address string) (net.Conn, error) { return cfg.Dial(ctx, address) }
	return client
}

// anotherLogHas reports whether another log answers that it holds a released entry, and archives to the same repository.
func (s *Server) anotherLogHas(ctx context.Context, era uint64, index logpos.Index) bool {
	ctx, cancel := context.WithTimeout(ctx, peerStatusTimeout)
	defer cancel()
	client := s.peers()
	for log, status := range adminrpc.FromAll(client.Cluster.Logs(), func(log cluster.Process) (status logapi.Status, err error) {
		err = client.Get(ctx, log, "/status", &status)
		return status, err
	}) {
		released := status.Voting.Released
		if log != s.self && status.Backup.Repository == s.backupStatus().Repository && released.Term.Era() == era && status.Base < index && index <= released.Index {
			return true
		}
	}
	return false
}

// repositoryNoteFile names the location at which this log has seen its cluster's repository.
// So even after every machine has restarted without its share, `holdout backup` makes no second repository in the empty mount point.
const repositoryNoteFile = "backup-repository"

// repositoryNote reports whether that file names a location, and returns a function that makes it so. That leaves a failure to its next call.
func (s *Server) repositoryNote(location string) (bool, func()) {
	path := filepath.Join(s.folder.Path(), repositoryNoteFile)
	text, err := datadir.ReadFileOn(s.folder.Files(), path)
	noted := err == nil && string(text) == location
	return noted, func() {
		if !noted {
			noted = datadir.WriteFileOn(s.folder.Files(), path, []byte(location)) == nil
		}
	}
}

func (s *Server) handleBackups(mux *http.ServeMux) {
	logapi.ReleasedHistory.Handle(mux, func(context.Context, struct{}) (logpos.History, error) {
		progress, _ := s.voter.watch()
		return logpos.History{End: progress.released, Terms: s.log.Lineage()}, nil
	})
}

func (s *Server) backupStatus() logapi.Backup {
	if a := s.archiver.Load(); a != nil {
		return a.Status()
	}
	return logapi.Backup{}
}
