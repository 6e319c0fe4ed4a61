package operator

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"path/filepath"
	"sync"

	"holdout/internal/api/logapi"
	"holdout/internal/cluster"
	"holdout/internal/process"
	"holdout/internal/sched"
	"holdout/internal/storage/datadir"
	"holdout/internal/storage/wal"
)

const (
	// FoundingFile is the operator's order, from when it is taken until it is carried
	// out. Writing it is the one step that decides a recovery.
	FoundingFile = "founding.json"
	// refoundingFile is written before an order to go on from the stores, and says that it is one.
	refoundingFile = "refounding.json"
)

// Orders takes an operator's order to found an era, or a veto of it, and decides between the two. The veto
// is kept only in memory: it is for an order that is still on its way, and that would end with the process.
type Orders struct {
	layout  *cluster.Live
	folder  *datadir.Folder
	log     *wal.Log
	ordered chan struct{}

	mu     sync.Mutex
	vetoed uint64
}

// NewOrders keeps orders in the folder of a log.
func NewOrders(layout *cluster.Live, folder *datadir.Folder, log *wal.Log) *Orders {
	return &Orders{layout: layout, folder: folder, log: log, ordered: make(chan struct{}, 1)}
}

// Handle adds the orders and the veto to the log's admin server.
func (s *Orders) Handle(mux *http.ServeMux) {
	logapi.Found.Handle(mux, func(_ context.Context, encoded []byte) (struct{}, error) {
		return struct{}{}, s.Found(encoded, nil)
	})
	logapi.FoundOnStores.Handle(mux, func(_ context.Context, order logapi.Refounding) (struct{}, error) {
		return struct{}{}, s.Found(order.Layout, &order)
	})
	logapi.Renounce.Handle(mux, func(_ context.Context, veto logapi.Veto) (struct{}, error) { return struct{}{}, s.Renounce(veto) })
}

// Found writes the order down, and has the next start carry it out: only
// then is the log certain to stand still.
func (s *Orders) Found(encoded []byte, onStores *logapi.Refounding) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	own := s.layout.Current()
	next, err := own.WithLayout(encoded)
	if err != nil {
		return err
	}
	if next.Era.Number <= own.Era.Number {
		return fmt.Errorf("it is in era %d already", own.Era.Number)
	}
	if next.Era.Number <= s.vetoed {
		return errors.New("that recovery has been abandoned")
	}
	state, _ := s.log.State()
	if onStores == nil {
		_, err = next.Era.Found(s.log, state)
	} else if state.Self != next.Era.Founder || s.log.Last() != onStores.Last {
		err = errors.New("the log has changed since it was looked at")
	} else if text, bad := json.Marshal(onStores); bad != nil {
		err = bad
	} else {
		err = datadir.WriteFileOn(s.folder.Files(), filepath.Join(s.folder.Path(), refoundingFile), text)
	}
	if err != nil {
		return err
	}
	if err := datadir.WriteFileOn(s.folder.Files(), filepath.Join(s.folder.Path(), FoundingFile), encoded); err != nil {
		return err
	}
	sched.Nudge(s.ordered)
	return nil
}

// Renounce looks for the order first, since that is removed only once the layout has its era.
func (s *Orders) Renounce(veto logapi.Veto) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, err := s.folder.Files().Stat(filepath.Join(s.folder.Path(), FoundingFile)); !errors.Is(err, fs.ErrNotExist) {
		return errors.Join(errors.New("it has taken the order"), err)
	}
	if era := s.layout.Current().Era.Number; era > veto.After {
		return fmt.Errorf("it is in era %d", era)
	}
	s.vetoed = max(s.vetoed, veto.Through)
	return nil
}

// Await returns process.ErrOrdered once an order is taken, so that the process starts again.
func (s *Orders) Await(ctx context.Context) error {
	select {
	case <-s.ordered:
		return process.ErrOrdered
	case <-ctx.Done():
		return nil
	}
}

// RefoundingOf gives the order that is waiting, if that is one to go on from the stores.
func RefoundingOf(cfg process.Config) *logapi.Refounding {
	var order logapi.Refounding
	encoded, _ := datadir.ReadFileOn(cfg.Disk(), filepath.Join(cfg.Dir, FoundingFile))
	text, _ := datadir.ReadFileOn(cfg.Disk(), filepath.Join(cfg.Dir, refoundingFile))
	if json.Unmarshal(text, &order) != nil || len(encoded) == 0 || !bytes.Equal(order.Layout, encoded) {
		return nil // an order that is taken for the other kind does not fit the log, and changes nothing
	}
	return &order
}
