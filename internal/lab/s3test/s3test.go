// Package s3test gives a test a real S3 server of its own: SeaweedFS on loopback, behind a proxy that can fail.
package s3test

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"holdout/internal/lab/demotest"
	"holdout/internal/lab/ports"
	"holdout/internal/lab/spawn"
	"holdout/internal/storage/objstore"
)

// The credentials of every Server, and its one bucket.
const (
	AccessKey = "TESTACCESSKEY"
	SecretKey = "test-secret-key"
	bucket    = "backups"
	region    = "us-east-1"
)

// useTestCredentials keeps the test and its children away from any real credentials, and from the metadata service of a cloud.
var useTestCredentials = sync.OnceFunc(func() {
	for _, variable := range os.Environ() {
		if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "AWS_") {
			os.Unsetenv(name)
		}
	}
	os.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	os.Setenv("AWS_SHARED_CREDENTIALS_FILE", os.DevNull)
	os.Setenv("AWS_CONFIG_FILE", os.DevNull)
	os.Setenv("AWS_ACCESS_KEY_ID", AccessKey)
	os.Setenv("AWS_SECRET_ACCESS_KEY", SecretKey)
})

// A Server runs until its test ends.
type Server struct {
	proxy *httptest.Server
	away  atomic.Bool
}

// Start skips the test if SeaweedFS is not installed. In CI it fails instead.
// One of the first uploads may wait for 20 s, while the server warms up.
func Start(t testing.TB) *Server {
	t.Helper()
	if _, err := exec.LookPath("weed"); err != nil {
		demotest.CannotRun(t, "weed is not on the PATH: it is in conda-forge's package seaweedfs")
	}
	useTestCredentials()
	address := startSeaweed(t)
	client, err := minio.New(address, &minio.Options{Creds: credentials.NewStaticV4(AccessKey, SecretKey, ""), Region: region, MaxRetries: 1})
	if err != nil {
		t.Fatal(err)
	}
	demotest.Await(t, "SeaweedFS to make a bucket", func() error {
		if exists, _ := client.BucketExists(t.Context(), bucket); exists {
			return nil
		}
		return client.MakeBucket(t.Context(), bucket, minio.MakeBucketOptions{})
	})

	s, forward := new(Server), httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: address})
	forward.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) }
	s.proxy = httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if s.away.Load() {
			panic(http.ErrAbortHandler)
		}
		forward.ServeHTTP(w, r)
	}))
	t.Cleanup(func() { s.proxy.CloseClientConnections(); s.proxy.Close() })
	probe, err := objstore.Open(s.URL("probe"))
	if err != nil {
		t.Fatal(err)
	}
	demotest.Await(t, "SeaweedFS to take an object", func() error { return probe.Put(t.Context(), "object", []byte("ready")) })
	return s
}

// startSeaweed returns the address of its S3 service.
func startSeaweed(t testing.TB) string {
	dir, port := t.TempDir(), ports.Reserve(t)
	port += rand.N(ports.Count - 8) // it names sockets in /tmp after its ports, and containers with networks of their own may share that
	users := fmt.Sprintf(`{"identities": [{"name": "test", "credentials": [{"accessKey": %q, "secretKey": %q}], "actions": ["Admin", "Read", "List", "Write"]}]}`, AccessKey, SecretKey)
	if err := os.WriteFile(filepath.Join(dir, "users.json"), []byte(users), 0o600); err != nil {
		t.Fatal(err)
	}
	cmd := exec.Command("weed", "-logdir=.", "server", "-dir=.", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-s3.ip.bind=127.0.0.1", "-master.telemetry=false",
		"-master.volumeSizeLimitMB=1024", "-master.electionTimeout=300ms", "-master.heartbeatInterval=100ms", "-volume.max=100", "-volume.minFreeSpace=0",
		"-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock", "-s3", "-s3.config=users.json", "-s3.port.iceberg=0")
	for i, service := range []string{"s3", "filer", "volume", "master"} {
		cmd.Args = append(cmd.Args, fmt.Sprintf("-%s.port=%d", service, port+2*i), fmt.Sprintf("-%s.port.grpc=%d", service, port+2*i+1))
		t.Cleanup(func() { os.Remove(fmt.Sprintf("/tmp/seaweedfs-%s-grpc-%d.sock", service, port+2*i+1)) })
	}
	cmd.Dir = dir
	if err := spawn.Start(cmd); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		_ = cmd.Process.Kill() // it may have ended by itself
		_ = cmd.Wait()
	})
	return fmt.Sprint("127.0.0.1:", port)
}

// URL is the location of a prefix in the server's bucket. It names the endpoint, so no request goes anywhere else.
func (s *Server) URL(prefix string) string {
	return fmt.Sprintf("s3://%s/%s?endpoint=%s&region=%s", bucket, prefix, s.proxy.URL, region)
}

// SetAway begins or ends an outage, in which every request's connection is cut.
func (s *Server) SetAway(away bool) { s.away.Store(away) }
