package backuptest

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"holdout/internal/clock"
	"holdout/internal/storage/objstore"
)

// pageObjects is small, so that most listings take several pages.
const pageObjects = 100

// An S3 stands between the real S3 client and a bucket, as a server and a proxy would. It uses no socket, so it runs in virtual time.
type S3 struct {
	Port int // on loopback, which tells two servers apart
	// Dice, if set, makes requests fail. None fails twice in a row, so a client that tries again gets through.
	Dice                *rand.Rand
	Unsorted, Versioned bool

	mu     sync.Mutex
	failed map[string]io.Reader // the body, if any, of each request whose last attempt failed
}

// useMadeUpKeys changes the whole process, since parallel tests cannot call Setenv.
var useMadeUpKeys = sync.OnceFunc(func() {
	for name, value := range map[string]string{"AWS_ACCESS_KEY_ID": "made-up", "AWS_SECRET_ACCESS_KEY": "made-up-too", "AWS_SESSION_TOKEN": "", "AWS_EC2_METADATA_DISABLED": "true"} {
		os.Setenv(name, value)
	}
})

// Client returns an S3 client whose requests end at a bucket.
func (s *S3) Client(t *testing.T, behind objstore.Bucket) objstore.Bucket {
	useMadeUpKeys()
	client, err := objstore.OpenS3(fmt.Sprint("s3://backups?region=nowhere-1&endpoint=http://127.0.0.1:", max(1, s.Port)), func(bool) (*http.Transport, error) {
		transport := &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) { return nil, net.ErrClosed }}
		transport.RegisterProtocol("http", s3Link{s, t, behind})
		return transport, nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return client
}

type s3Link struct {
	*S3
	t      *testing.T
	behind objstore.Bucket
}

type s3Fault int

const (
	noFault s3Fault = iota
	loginPage
	notFoundPage
	throttling
	damagedUpload
	stall
)

func (l s3Link) RoundTrip(r *http.Request) (*http.Response, error) {
	w := httptest.NewRecorder()
	w.Header().Set("ETag", `"0"`) // as a web server gives for a page too
	w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
	switch fault := l.chooseFault(r); {
	case fault == loginPage:
		io.WriteString(w, "<html>Please log in</html>")
	case fault == notFoundPage:
		http.Error(w, "<html>No such route</html>", http.StatusNotFound)
	case fault == throttling:
		refuse(w, http.StatusBadRequest, "Throttling")
	case fault == damagedUpload && r.Method == http.MethodPut:
		refuse(w, http.StatusBadRequest, "BadDigest")
	case fault == stall && r.URL.Query().Has("list-type"):
		answer := w.Result()
		answer.Body = io.NopCloser(io.MultiReader(strings.NewReader("<ListBucketResult>"), stalled{l.t, r}))
		return answer, nil
	case fault == stall:
		_, err := stalled{l.t, r}.Read(nil)
		return nil, err
	default:
		l.answer(w, r)
	}
	return w.Result(), nil
}

func (l s3Link) chooseFault(r *http.Request) s3Fault {
	l.mu.Lock()
	defer l.mu.Unlock()
	request, oneIn := r.Method+r.URL.String(), 20
	if r.URL.Query().Has("list-type") { // these are few, and a wrong one does the most harm
		oneIn = 3
	}
	if body, again := l.failed[request]; again {
		if delete(l.failed, request); body != nil { // net/http may still be reading it
			if n, _ := io.Copy(io.Discard, body); n > 0 {
				l.t.Errorf("a failed attempt can still read the upload of %s", r.URL.Path)
			}
		}
		return noFault
	} else if l.Dice == nil || l.Dice.IntN(oneIn) > 0 {
		return noFault
	}
	if l.failed == nil {
		l.failed = map[string]io.Reader{}
	}
	l.failed[request] = r.Body
	return 1 + s3Fault(l.Dice.IntN(int(stall)))
}

// stalled is an answer that never comes.
type stalled struct {
	t  *testing.T
	to *http.Request
}

func (s stalled) Read([]byte) (int, error) {
	if clock.Sleep(s.to.Context(), time.Hour) {
		s.t.Errorf("the client has waited an hour for %s", s.to.URL)
	}
	return 0, io.ErrUnexpectedEOF
}

func refuse(w http.ResponseWriter, status int, code string) {
	http.Error(w, "<Error><Code>"+code+"</Code></Error>", status)
}

func (l s3Link) answer(w http.ResponseWriter, r *http.Request) {
	var data []byte
	var err error
	name, status := strings.TrimPrefix(r.URL.Path, "/backups/"), http.StatusOK
	switch {
	case r.Method == http.MethodPut:
		if r.Body != nil {
			data, err = io.ReadAll(r.Body)
		}
		data, err = nil, errors.Join(err, l.behind.Put(r.Context(), name, data))
	case r.Method == http.MethodDelete:
		status, err = http.StatusNoContent, l.behind.Delete(r.Context(), name)
	case r.URL.Query().Has("list-type"):
		data, err = l.page(r)
	default:
		data, err = l.behind.Get(r.Context(), name)
	}
	switch {
	case errors.Is(err, fs.ErrNotExist):
		refuse(w, http.StatusNotFound, "NoSuchKey")
	case errors.Is(err, errCold):
		refuse(w, http.StatusForbidden, err.Error())
	case err != nil:
		refuse(w, http.StatusServiceUnavailable, "ServiceUnavailable")
	default:
		if w.Header().Set("Content-Type", "application/octet-stream"); l.Versioned {
			w.Header().Set("X-Amz-Version-Id", "1")
		}
		w.WriteHeader(status)
		w.Write(data)
	}
}

func (l s3Link) page(r *http.Request) ([]byte, error) {
	var items []string
	query, last := r.URL.Query(), ""
	err := l.behind.List(r.Context(), query.Get("prefix"), max(query.Get("start-after"), query.Get("continuation-token")), func(o objstore.Object) bool {
		class := "STANDARD"
		if last = o.Name; o.Cold {
			class = "GLACIER"
		}
		items = append(items, fmt.Sprintf("<Contents><Key>%s</Key><Size>%d</Size><LastModified>%s</LastModified><StorageClass>%s</StorageClass></Contents>",
			o.Name, o.Bytes, o.Modified.Format(time.RFC3339Nano), class))
		return len(items) < pageObjects
	})
	if l.Unsorted {
		slices.Reverse(items)
	}
	return fmt.Appendf(nil, "<ListBucketResult><IsTruncated>%v</IsTruncated><NextContinuationToken>%s</NextContinuationToken>%s</ListBucketResult>",
		len(items) == pageObjects, last, strings.Join(items, "")), err
}
