package objstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"net/http"
	"path"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// A fickleServer is S3 behind a proxy that may answer in its place.
type fickleServer struct {
	mu      sync.Mutex
	objects map[string]string
	fault   http.HandlerFunc
}

func refusing(status int, code string) http.HandlerFunc {
	return answering(status, "<Error><Code>"+code+"</Code></Error>")
}

var serverFaults = []http.HandlerFunc{
	answering(http.StatusOK, "<html>Please log in</html>"),
	answering(http.StatusNotFound, "<html>No such route</html>"),
	refusing(http.StatusBadRequest, "BadDigest"),
	refusing(http.StatusBadRequest, "Throttling"),
	func(w http.ResponseWriter, r *http.Request) {
		io.Copy(io.Discard, r.Body)
		io.WriteString(w, "<ListBucketResult>")
		w.(http.Flusher).Flush()
		<-r.Context().Done()
	},
}

func (s *fickleServer) handlerFor(r *http.Request) http.HandlerFunc {
	sent, _ := io.ReadAll(r.Body)
	s.mu.Lock()
	defer s.mu.Unlock()
	switch name := path.Base(r.URL.Path); {
	case s.fault != nil:
		return s.fault
	case r.Method == http.MethodPut:
		s.objects[name] = string(sent)
		return answering(http.StatusOK, "")
	case r.Method == http.MethodDelete:
		delete(s.objects, name)
		return answering(http.StatusNoContent, "")
	case r.URL.Query().Has("list-type"):
		page := "<ListBucketResult><IsTruncated>false</IsTruncated>"
		for _, name := range slices.Sorted(maps.Keys(s.objects)) {
			page += "<Contents><Key>k/" + name + "</Key></Contents>"
		}
		return answering(http.StatusOK, page+"</ListBucketResult>")
	case s.objects[name] == "":
		return refusing(http.StatusNotFound, "NoSuchKey")
	default:
		return answering(http.StatusOK, s.objects[name])
	}
}

func TestEveryCallEndsWithTheTruthOrAnOutage(t *testing.T) {
	for seed := range uint64(12) {
		inVirtualTime(t, fmt.Sprint("seed ", seed), func(t *testing.T) {
			server, dice, model := &fickleServer{objects: map[string]string{}}, rand.New(rand.NewPCG(seed, 0)), map[string]string{}
			b := mockBucket(t, func(w http.ResponseWriter, r *http.Request) { server.handlerFor(r)(w, r) })
			for step := range 60 {
				fault := dice.IntN(3 * len(serverFaults))
				server.mu.Lock()
				if server.fault = nil; fault < len(serverFaults) {
					server.fault = serverFaults[fault]
				}
				server.mu.Unlock()
				ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
				if err := callAtRandom(ctx, b, dice, model); ctx.Err() != nil || err != nil && (fault >= len(serverFaults) || !errors.Is(err, ErrUnavailable)) {
					t.Fatalf("step %d, with fault %d: %v", step, fault, err)
				}
				cancel()
			}
		})
		t.Run(fmt.Sprint("seed ", seed, " with a role"), func(t *testing.T) { callWithARole(t, rand.New(rand.NewPCG(seed, 0))) })
	}
}

// callWithARole lets a call fail only while the issuer is away and the last credentials that it gave have expired.
func callWithARole(t *testing.T, dice *rand.Rand) {
	var now, validUntil atomic.Int64 // in virtual seconds
	var away *atomic.Bool
	away = useRole(t, func() string {
		if !away.Load() {
			validUntil.Store(now.Load() + 3600)
		}
		return time.Unix(validUntil.Load(), 0).Format(time.RFC3339)
	})
	synctest.Test(t, func(t *testing.T) {
		server, model := &fickleServer{objects: map[string]string{}}, map[string]string{}
		b := mockBucket(t, func(w http.ResponseWriter, r *http.Request) { server.handlerFor(r)(w, r) })
		for step := range 60 {
			time.Sleep(time.Duration(1+dice.IntN(15)) * time.Minute)
			now.Store(time.Now().Unix())
			away.Store(dice.IntN(2) == 0)
			err := callAtRandom(t.Context(), b, dice, model)
			if mayFail := away.Load() && now.Load() >= validUntil.Load(); err != nil && !(mayFail && errors.Is(err, ErrUnavailable)) {
				t.Fatalf("step %d: %v", step, err)
			}
		}
	})
}

// callAtRandom keeps the model as the bucket's answers say, and fails for an answer that contradicts it.
func callAtRandom(ctx context.Context, b Bucket, dice *rand.Rand, model map[string]string) (err error) {
	switch name, text := fmt.Sprint(dice.IntN(4)), fmt.Sprint(dice.Uint64()); dice.IntN(4) {
	case 0:
		if err = b.Put(ctx, name, []byte(text)); err == nil {
			model[name] = text
		}
	case 1:
		if err = b.Delete(ctx, name); err == nil {
			delete(model, name)
		}
	case 2:
		data, failure := b.Get(ctx, name)
		if failure != nil && !errors.Is(failure, fs.ErrNotExist) {
			return failure
		} else if string(data) != model[name] {
			return fmt.Errorf("%s is read as %q, want %q", name, data, model[name])
		}
	default:
		var listed []Object
		if listed, err = All(ctx, b, ""); err == nil && len(listed) != len(model) {
			return fmt.Errorf("the listing is %v, want %v", listed, model)
		}
	}
	return err
}
