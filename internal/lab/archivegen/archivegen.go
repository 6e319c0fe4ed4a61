// Package archivegen makes backup repositories that have many postings, without a cluster.
package archivegen

import (
	"context"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/format"
	"holdout/internal/lab/postinggen"
	"holdout/internal/logpos"
	"holdout/internal/posting/stored"
	"holdout/internal/storage/backupfile"
	"holdout/internal/storage/backuprepo"
	"holdout/internal/storage/objstore"
)

// Make makes a repository of some snapshots that have only postings, so many each. Those lapse before the next snapshot, and a prune keeps them.
func Make(ctx context.Context, bucket objstore.Bucket, settings cluster.Backup, postings, snapshots int) (*backuprepo.Repository, error) {
	c := cluster.Loopback([]string{"ash"}, []string{"nyc"}, 1, 1)
	r, err := backuprepo.Create(ctx, bucket, c, settings)
	if err != nil {
		return nil, err
	}
	h := postinggen.New(1, c.HashSecret, 1, time.Hour)
	h.Accounts, h.Forget = 1_000_000, true
	for i := 0; i < snapshots && err == nil; i++ {
		h.Pass(2 * time.Hour)
		err = snapshot(ctx, r, h, postings, logpos.Index(i+1))
	}
	if err == nil && snapshots > 1 {
		_, err = r.Prune(ctx, backuprepo.PruneOptions{Now: time.Now(), KeepPostings: new(1000 * 24 * time.Hour)})
	}
	return r, err
}

func snapshot(ctx context.Context, r *backuprepo.Repository, h *postinggen.History, postings int, index logpos.Index) error {
	var records [cluster.Partitions][]engine.Effect
	for _, block := range h.Blocks(postings, 1) {
		_, _ = stored.AppendBlockRecords(nil, block, time.Duration(h.Times.Uptime), func(key, value []byte) { // the block is sound
			p := cluster.PartitionOf(h.Secret, key)
			records[p] = append(records[p], engine.Effect{Key: key, Value: value})
		})
	}
	at := backupfile.Moment{Format: format.Newest, Term: 1, Index: index, Mark: 1, Times: h.Times}
	d, err := r.Begin(ctx, backuprepo.DraftOptions{Full: true})
	for p := range cluster.AllPartitions().All() {
		var saved *backuprepo.SavedPart
		if err == nil {
			saved, err = r.WritePart(ctx, backuprepo.PartOrder{Partition: p}, at, func(_ engine.Times, visit backupfile.Visitor) (err error) {
				for i := 0; i < len(records[p]) && err == nil; i++ {
					err = visit(records[p][i].Key, records[p][i].Value)
				}
				return err
			})
		}
		if err == nil {
			err = d.Add(ctx, p, saved)
		}
	}
	if err == nil {
		_, err = d.Commit(ctx, at, logpos.History{}, false)
	}
	return err
}
