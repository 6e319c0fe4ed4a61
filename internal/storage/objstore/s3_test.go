package objstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// pipes is a listener without a socket, so that a server can run in virtual time.
type pipes chan net.Conn

func (p pipes) Accept() (net.Conn, error) {
	if c, ok := <-p; ok {
		return c, nil
	}
	return nil, net.ErrClosed
}
func (p pipes) Close() error   { close(p); return nil }
func (p pipes) Addr() net.Addr { return &net.TCPAddr{} }

func useMadeUpKeys(t *testing.T) {
	for _, variable := range os.Environ() {
		if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "AWS_") {
			t.Setenv(name, "")
		}
	}
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", os.DevNull)
	t.Setenv("AWS_CONFIG_FILE", os.DevNull)
	t.Setenv("AWS_ACCESS_KEY_ID", "made-up")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "made-up-too")
}

// mockBucket returns a bucket whose requests a handler answers.
func mockBucket(t *testing.T, handler http.HandlerFunc) Bucket {
	listener, server := make(pipes), &http.Server{Handler: handler}
	go server.Serve(listener)
	t.Cleanup(func() { server.Close() })
	b, err := OpenS3("s3://backups/k?endpoint=http://127.0.0.1:1&region=nowhere-1", func(bool) (*http.Transport, error) {
		return &http.Transport{DisableKeepAlives: true, DialContext: func(context.Context, string, string) (net.Conn, error) {
			ours, theirs := net.Pipe()
			listener <- theirs
			return ours, nil
		}}, nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return b
}

func inVirtualTime(t *testing.T, name string, test func(*testing.T)) {
	t.Run(name, func(t *testing.T) {
		useMadeUpKeys(t)
		synctest.Test(t, test)
	})
}

func answering(status int, body string) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		io.Copy(io.Discard, r.Body)
		w.Header().Set("ETag", `"0"`) // as a web server gives for a page that is a file
		w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
		w.WriteHeader(status)
		io.WriteString(w, body)
	}
}

func listing(items ...string) string {
	return "<ListBucketResult><IsTruncated>false</IsTruncated><Contents>" + strings.Join(items, "</Contents><Contents>") + "</Contents></ListBucketResult>"
}

func everyRequest(ctx context.Context, b Bucket) map[string]error {
	_, getting := b.Get(ctx, "log/a")
	_, listing := All(ctx, b, "log/")
	return map[string]error{"get": getting, "list": listing, "put": b.Put(ctx, "log/a", []byte("a")), "delete": b.Delete(ctx, "log/a")}
}

func TestAnAnswerThatIsNotS3sOrMayPassIsAnOutage(t *testing.T) {
	const page = "<html><body><h1>We will be back shortly</h1></body></html>"
	for name, handler := range map[string]http.HandlerFunc{
		"a page with status 200": answering(200, page),
		"a page with status 404": answering(404, page),
		"an empty 404":           answering(404, ""),
		"a damaged upload":       answering(400, "<Error><Code>BadDigest</Code></Error>"),
		"throttling":             answering(400, "<Error><Code>Throttling</Code></Error>"),
		"an expired token":       answering(400, "<Error><Code>ExpiredToken</Code></Error>"),
		"status 499":             answering(499, "<Error><Code>ClientDisconnected</Code></Error>"),
	} {
		inVirtualTime(t, name, func(t *testing.T) {
			for request, err := range everyRequest(t.Context(), mockBucket(t, handler)) {
				if !errors.Is(err, ErrUnavailable) || errors.Is(err, fs.ErrNotExist) {
					t.Errorf("%s gives %v", request, err)
				}
			}
		})
	}
}

func TestOnlyARequestThatStandsStillIsGivenUp(t *testing.T) {
	inVirtualTime(t, "half a listing", func(t *testing.T) {
		var requests atomic.Int64
		whole := listing("<Key>k/log/a</Key>")
		b := mockBucket(t, func(w http.ResponseWriter, r *http.Request) {
			io.WriteString(w, whole[:40])
			if w.(http.Flusher).Flush(); requests.Add(1) == 1 {
				<-r.Context().Done()
			}
			io.WriteString(w, whole[40:])
		})
		ctx, cancel := context.WithTimeout(t.Context(), 2*StallLimit)
		defer cancel()
		if all, err := All(ctx, b, "log/"); err != nil || len(all) != 1 {
			t.Errorf("it lists %v, %v", all, err)
		}
	})
	inVirtualTime(t, "a slow link", func(t *testing.T) {
		const pieces, pieceBytes = 64, 32 << 10
		b := mockBucket(t, func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("ETag", `"0"`)
			w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
			for range pieces {
				if time.Sleep(StallLimit / 4); r.Method == http.MethodPut {
					io.CopyN(io.Discard, r.Body, pieceBytes)
				} else {
					w.Write(make([]byte, pieceBytes))
				}
			}
		})
		putting := b.Put(t.Context(), "a", make([]byte, pieces*pieceBytes))
		if data, err := b.Get(t.Context(), "a"); putting != nil || err != nil || len(data) != pieces*pieceBytes {
			t.Errorf("the upload gives %v, and the download %d bytes and %v", putting, len(data), err)
		}
	})
}

func TestAListingIsInOrderAndShowsColdObjects(t *testing.T) {
	useMadeUpKeys(t)
	list := func(items ...string) ([]Object, error) {
		return All(t.Context(), mockBucket(t, answering(200, listing(items...))), "log/")
	}
	for _, second := range []string{"k/log/a", "k/log/b", "k/snapshots/a"} {
		if _, err := list("<Key>k/log/b</Key>", "<Key>"+second+"</Key>"); !errors.Is(err, errUnsorted) {
			t.Errorf("%s after k/log/b gives %v", second, err)
		}
	}
	for class, cold := range map[string]bool{"STANDARD": false, "GLACIER_IR": false, "GLACIER": true, "DEEP_ARCHIVE": true} {
		if all, err := list("<Key>k/log/a</Key><StorageClass>" + class + "</StorageClass>"); err != nil || all[0].Cold != cold {
			t.Errorf("%s is listed as %v, %v", class, all, err)
		}
	}
}

func TestABucketThatKeepsVersionsIsRecognized(t *testing.T) {
	useMadeUpKeys(t)
	for _, version := range []string{"", "3HL4kqtJ"} {
		b := mockBucket(t, func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("X-Amz-Version-Id", version)
			answering(200, "{}")(w, r)
		})
		if keeps, err := KeepsVersions(t.Context(), b, "a"); err != nil || keeps != (version != "") {
			t.Errorf("the version %q gives %v, %v", version, keeps, err)
		}
	}
}

// useRole has a service on loopback issue the credentials, unless it is away. They expire when it says, in virtual time.
func useRole(t *testing.T, expiry func() string) (away *atomic.Bool) {
	useMadeUpKeys(t)
	away = new(atomic.Bool)
	issuer := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if w.Header().Set("Connection", "close"); away.Load() {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
		fmt.Fprintf(w, `{"AccessKeyId": "made-up", "SecretAccessKey": "made-up-too", "Expiration": %q}`, expiry())
	}))
	t.Cleanup(issuer.Close)
	t.Setenv("AWS_ACCESS_KEY_ID", "")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "")
	t.Setenv("AWS_CONTAINER_CREDENTIALS_FULL_URI", issuer.URL)
	return away
}

func TestAFailureToRenewCredentialsPasses(t *testing.T) {
	away := useRole(t, func() string { return "2000-01-01T01:00:00Z" }) // an hour into virtual time
	synctest.Test(t, func(t *testing.T) {
		b := mockBucket(t, answering(204, ""))
		for _, step := range []struct {
			after time.Duration
			away  bool
			want  error
		}{{0, true, ErrUnavailable}, {0, false, nil}, {59 * time.Minute, true, nil}, {2 * time.Minute, true, ErrUnavailable}, {0, false, nil}} {
			time.Sleep(step.after)
			away.Store(step.away)
			if err := b.Delete(t.Context(), "a"); !errors.Is(err, step.want) {
				t.Errorf("%+v gives %v", step, err)
			}
		}
	})
}
