package store

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"io"

	"holdout/internal/codec"
	"holdout/internal/engine/schema"
	"holdout/internal/logpos"
	"holdout/internal/store/db"
	"holdout/internal/store/keyspace"
	"holdout/internal/store/transfer"
	"holdout/internal/trail"
)

// sendTrail needs no pin, and so can run beside a backup: the trail is in one partition, which one view gives.
func (s *Server) sendTrail(ctx context.Context, least logpos.Position, to io.WriteCloser) error {
	partition := db.Only(trail.Partition)
	if err := transfer.CheckNotWithheld(s.layout.Current(), s.self, partition); err != nil {
		return err
	}
	d, err := s.databases.ServingAt(ctx, least.Index, positionTimeout)
	if err != nil {
		return err
	}
	v, err := d.ViewHolding(db.Latest, partition)
	if err != nil {
		return err
	}
	defer v.Close()
	if v.At.Index < least.Index || v.At.Term < least.Term {
		return fmt.Errorf("the store is at %v, and has not reached %v", v.At.Position, least)
	}
	defer context.AfterFunc(d.Lifetime(), func() { to.Close() })() // a slow reader must not keep the store from stopping
	out, scan := bufio.NewWriterSize(to, 64<<10), v.ThrottledScan(ctx, exportRest)
	send := lastingOnly(v, func(key, record []byte) error {
		_, err := out.Write(codec.AppendBytes(nil, schema.DecodeTrail(key, record).Append(nil)))
		return err
	})
	var failure error
	err = v.Walk(keyspace.NamespaceSpan(trail.Partition, trail.Namespace), func(path []byte, r db.Record) bool {
		failure = cmp.Or(scan.Step(), send(keyspace.KeyOfPath(path), r))
		return failure == nil
	})
	return cmp.Or(err, failure, out.Flush())
}
