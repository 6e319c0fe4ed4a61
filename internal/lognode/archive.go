package lognode

import (
	"context"
	"net/http"
	"time"

	"holdout/internal/api/logapi"
	"holdout/internal/lognode/archiver"
	"holdout/internal/logpos"
	"holdout/internal/storage/objstore"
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
	a := archiver.New(archiver.Config{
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

func (s *Server) handleBackups(mux *http.ServeMux) {
	logapi.MarkOf.Handle(mux, func(_ context.Context, term logpos.Term) (logpos.Mark, error) {
		return s.log.Marked(logpos.Position{Term: term}).Mark, nil
	})
}

func (s *Server) backupStatus() logapi.Backup {
	if a := s.archiver.Load(); a != nil {
		return a.Status()
	}
	return logapi.Backup{}
}
