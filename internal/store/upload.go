package store

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"time"

	"holdout/internal/api/storeapi"
	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/storage/backupfile"
	"holdout/internal/storage/backuprepo"
	"holdout/internal/storage/objstore"
	"holdout/internal/store/db"
)

// uploadPulse is how often the answer to an upload shows that the store is alive.
const uploadPulse = 2 * time.Second

// upload saves one partition of a pin in the repository that the store's own cluster file names.
func (s *Server) upload(ctx context.Context, q storeapi.UploadRequest, to io.WriteCloser) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var report storeapi.UploadReport
	done := make(chan error, 1)
	go func() {
		done <- s.withPinned(ctx, q.Backup, q.Partition, func(p *pinned, v *db.View) (err error) {
			defer context.AfterFunc(p.ctx, cancel)() // a slow object store must not keep the store from stopping
			if report, err = s.savePart(ctx, q, p, v); p.ctx.Err() != nil {
				return errNotPinned
			}
			return err
		})
	}()
	for answer := json.NewEncoder(to); ; {
		select {
		case err := <-done:
			if err != nil {
				return err
			}
			return answer.Encode(report)
		case <-time.After(uploadPulse):
			if answer.Encode(storeapi.UploadReport{}) != nil {
				cancel()
			}
		}
	}
}

func (s *Server) savePart(ctx context.Context, q storeapi.UploadRequest, p *pinned, v *db.View) (report storeapi.UploadReport, err error) {
	repository, err := p.openRepository(ctx, s.layout.Current(), q.Draft)
	if errors.Is(err, objstore.ErrUnavailable) || ctx.Err() != nil {
		return report, errors.Join(err, ctx.Err())
	} else if err != nil {
		return storeapi.UploadReport{Misconfigured: err.Error()}, nil
	}
	rest := exportRest
	if q.BytesPerSecond == 0 {
		rest = 0
	}
	report.Saved, err = repository.WritePart(ctx, q.PartOrder, p.moment, func(since engine.Times, visit backupfile.Visitor) error {
		return v.ThrottledScan(ctx, rest).PartitionSince(q.Partition, since, lastingOnly(v, visit))
	})
	if errors.Is(err, backuprepo.ErrOldCommand) { // another pass would only repeat it
		return storeapi.UploadReport{Misconfigured: err.Error()}, nil
	}
	return report, err
}

// openRepository does so once for a pin. The draft's marker shows that the command which asks uses the same repository.
func (p *pinned) openRepository(ctx context.Context, c *cluster.Cluster, draft string) (*backuprepo.Repository, error) {
	p.opening.Lock()
	defer p.opening.Unlock()
	if p.repository != nil {
		return p.repository, nil
	} else if c.Backup == nil {
		return nil, errors.New("it was started with a cluster file that has no [backup]; restart it with the new file")
	}
	bucket, err := objstore.Open(c.Backup.URL)
	if err != nil {
		return nil, err
	}
	repository, err := backuprepo.Attach(ctx, bucket, c, *c.Backup)
	if err == nil {
		err = repository.CheckDraft(ctx, draft)
	}
	if err == nil {
		p.repository = repository
	}
	return p.repository, err
}
