package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"holdout/internal/api/storeapi"
	"holdout/internal/clock"
	"holdout/internal/cluster"
	"holdout/internal/net/adminrpc"
	"holdout/internal/storage/backupfile"
)

// A Scanner is given every record that a backup would have. No two of its functions run at once.
type Scanner struct {
	// Begin tells the position. It is called again, with the cause, if all that was visited must be forgotten.
	Begin func(at backupfile.Moment, cause error) error
	Visit backupfile.Visitor
	// Finished counts a partition.
	Finished func()
}

// Scan reads the stores of one site at one position. If a store fails, it begins anew at a later position, on any current site.
// A record is checked only after it was visited, so none counts unless Scan succeeds.
func Scan(ctx context.Context, client *adminrpc.Client, o Options, s Scanner) error {
	o.failures, o.pinID = map[string]int{}, rand.Uint64()
	var cause error
	for passes, giveUpAt := 0, time.Now().Add(startTimeout); ; clock.Sleep(ctx, retryPause) {
		from, err := pinSource(ctx, client, o)
		if err == nil {
			if err = s.Begin(from.at, cause); err != nil {
				return err
			}
			if cause = from.scan(ctx, o.BytesPerSecond, s); cause == nil {
				return nil
			}
			o.failures[from.site]++
			err, passes, giveUpAt = cause, passes+1, time.Now().Add(retryFor)
		}
		if _, ourDisk := errors.AsType[*fs.PathError](err); ourDisk || needsOperator(err) || ctx.Err() != nil || passes == maxPasses || time.Now().After(giveUpAt) {
			return cmp.Or(denial(ctx, client), err)
		}
	}
}

// denial is the error by which a store turns the user away, if any does. The search for a site takes that for silence.
func denial(ctx context.Context, client *adminrpc.Client) error {
	ctx, cancel := context.WithTimeout(ctx, currentStockTimeout)
	defer cancel()
	for name := range client.Cluster.AllStores() {
		if _, err := storeapi.Inventory.Call(ctx, client, name, struct{}{}); errors.Is(err, adminrpc.ErrDenied) && !errors.Is(err, adminrpc.ErrUnidentified) {
			return err
		}
	}
	return nil
}

func (s *source) scan(ctx context.Context, bytesPerSecond int64, scanner Scanner) error {
	var turn sync.Mutex
	visit := func(key, value []byte) error {
		turn.Lock()
		defer turn.Unlock()
		return scanner.Visit(key, value)
	}
	stores, ctx := errgroup.WithContext(ctx)
	for name, share := range s.shares {
		stores.Go(func() error {
			defer s.unpin(ctx, name)
			pace := &throttle{bytesPerSecond: bytesPerSecond}
			for p := range share.All() {
				if err := s.read(ctx, name, p, pace, visit); err != nil {
					return fmt.Errorf("partition %d of %s: %w", p, name, err)
				}
				turn.Lock()
				scanner.Finished()
				turn.Unlock()
			}
			return nil
		})
	}
	return stores.Wait()
}

// read visits the records of one partition.
func (s *source) read(ctx context.Context, name cluster.Process, p cluster.Partition, pace *throttle, visit backupfile.Visitor) error {
	body, err := storeapi.Export.Open(ctx, s.client, name, storeapi.Part{Backup: s.id, Partition: p})
	if err != nil {
		return err
	}
	defer body.Close()
	restated := s.restated(pace.reader(ctx, body), name, p)
	defer restated.Close()
	_, err = backupfile.Read(restated, s.client.Cluster.HashSecret, p, s.at, visit)
	return err
}
