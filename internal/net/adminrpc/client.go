package adminrpc

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"

	"holdout/internal/auth/certs"
	"holdout/internal/cluster"
	"holdout/internal/net/hostnames"
	"holdout/internal/process"
)

// Client reaches the admin addresses of a cluster.
type Client struct {
	Cluster *cluster.Cluster
	Access  *Access // nil for a cluster without keys
	// Dial, unless nil, stands in for TCP. Tests in virtual time set it.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
	// Hasty is for a caller that only reports. It waits for names as hostnames.Resolver.AwaitBriefly does.
	Hasty bool
}

// NewClient is for a cluster without keys.
func NewClient(c *cluster.Cluster) *Client { return &Client{Cluster: c} }

// ClientOf is for one process to look at the others, as its layout has them now. It may not act on them, except that a log may take a snapshot.
func ClientOf(cfg process.Config) *Client {
	c := NewClient(cfg.Layout.Current())
	if cfg.Keys != nil {
		c.Access = &Access{calling: cfg.Keys.Calling}
	}
	return c
}

// For gives a client with the same access, for another layout of the cluster. It awaits any names that are new.
func (c *Client) For(layout *cluster.Cluster) *Client {
	next := *c
	next.Cluster = layout
	next.AwaitNames(context.Background())
	return &next
}

// AwaitNames looks up the names of the admin addresses, so that a slow name server takes none of the time that a process has to answer.
func (c *Client) AwaitNames(ctx context.Context) {
	var addresses []string
	for _, p := range c.Cluster.Processes() {
		addresses = append(addresses, c.Cluster.Endpoint(p).Admin)
	}
	switch {
	case c.Dial != nil:
	case c.Hasty:
		hostnames.System.AwaitBriefly(ctx, addresses)
	default:
		hostnames.System.Await(ctx, addresses)
	}
}

// LookupProblem says why a process could not be asked for want of a lookup. It is nil if that is not the cause.
func (c *Client) LookupProblem(p cluster.Process) error {
	return hostnames.System.Problem(c.Cluster.Endpoint(p).Admin)
}

// Do sends one request, and returns the body of a successful answer.
func (c *Client) Do(ctx context.Context, p cluster.Process, method, path string, body io.Reader) (io.ReadCloser, error) {
	response, err := c.exchange(ctx, p, method, path, body)
	if err != nil {
		return nil, err
	}
	return response.Body, nil
}

// ErrRefused marks the error of a process that was reached, and said no.
var ErrRefused = errors.New("refused")

// ErrUnknownOperation marks the refusal of a process whose release lacks the operation.
var ErrUnknownOperation = errors.New("unknown operation")

// ErrSilent marks a request that nothing answered. Only such an error may be taken to mean that a process is down.
var ErrSilent = errors.New("silent")

// ErrUnidentified marks an answer that does not prove who gave it. That may be the process, with the wrong keys,
// or another program that has taken over its address.
var ErrUnidentified = errors.New("unidentified")

// marked is an error with its own text, and a kind for errors.Is.
type marked struct {
	error
	kind error
}

func (m marked) Unwrap() []error { return []error{m.error, m.kind} }

type refusal struct {
	by  cluster.Process
	why string
}

func (r refusal) Error() string { return fmt.Sprintf("%s: %s", r.by, r.why) }

func (r refusal) Unwrap() error { return ErrRefused }

func (c *Client) exchange(ctx context.Context, p cluster.Process, method, path string, body io.Reader) (*http.Response, error) {
	address := c.Cluster.Endpoint(p).Admin
	request, err := http.NewRequestWithContext(ctx, method, "http://"+address+path, body)
	if err != nil {
		return nil, err
	}
	request.Header.Set(identityHeader, identity(c.Cluster, p))
	stateFormat(request)
	addReport(request)
	// This ignores HTTP_PROXY, and keeps no connection to a process that may die.
	direct := &http.Transport{DisableKeepAlives: true, DialContext: c.Dial, TLSClientConfig: c.Access.Sign(request, c.Cluster, p)}
	if c.Dial == nil {
		direct.DialContext = hostnames.System.Dial
	}
	response, err := direct.RoundTrip(request)
	if _, plain := errors.AsType[tls.RecordHeaderError](err); plain || errors.Is(err, certs.ErrWrongCertificate) {
		return nil, marked{fmt.Errorf("%w: %s at %s does not have this cluster's keys: %w", ErrDenied, p, address, err), ErrUnidentified}
	}
	if err != nil {
		return nil, c.unanswered(p, err)
	}
	if err := c.checkAnswer(p, response); err != nil {
		response.Body.Close()
		return nil, err
	}
	return response, nil
}

// unanswered names a lookup as the cause, if it is. One that has failed counts as silence, since a lost data center may take its names with it.
func (c *Client) unanswered(p cluster.Process, err error) error {
	lookup := c.LookupProblem(p)
	if errors.Is(lookup, hostnames.ErrPending) {
		return fmt.Errorf("%s: %w", p, lookup)
	}
	return marked{fmt.Errorf("%s: %w", p, cmp.Or(lookup, err)), ErrSilent}
}

// checkAnswer lets pass only a success that is from p.
func (c *Client) checkAnswer(p cluster.Process, response *http.Response) error {
	if response.Header.Get(identityHeader) != identity(c.Cluster, p) {
		// Go's TLS server answers a plain request itself, with a sentence about HTTPS.
		if reason, _ := io.ReadAll(io.LimitReader(response.Body, 1<<10)); bytes.Contains(reason, []byte("HTTPS")) {
			return marked{fmt.Errorf("%w: %s needs TLS and a login; give --keys", ErrDenied, p), ErrUnidentified}
		}
		return marked{fmt.Errorf("what answers on %s is not %s of this cluster", c.Cluster.Endpoint(p).Admin, p), ErrUnidentified}
	}
	if response.StatusCode == http.StatusOK {
		return nil
	}
	reason, _ := io.ReadAll(io.LimitReader(response.Body, maxBodyBytes))
	if response.StatusCode == http.StatusUnauthorized || response.StatusCode == http.StatusForbidden {
		return fmt.Errorf("%w by %s: %s", ErrDenied, p, bytes.TrimSpace(reason))
	}
	if response.StatusCode == http.StatusTooManyRequests { // which is no answer to what was asked
		return fmt.Errorf("%s: %s", p, bytes.TrimSpace(reason))
	}
	refused := refusal{p, string(bytes.TrimSpace(reason))}
	if response.StatusCode == http.StatusNotFound || response.StatusCode == http.StatusMethodNotAllowed {
		return fmt.Errorf("%w (%w)", refused, ErrUnknownOperation)
	}
	return refused
}

// Get decodes the JSON at a path into answer.
func (c *Client) Get(ctx context.Context, p cluster.Process, path string, answer any) error {
	body, err := c.Do(ctx, p, http.MethodGet, path, nil)
	if err != nil {
		return err
	}
	return readJSON(body, maxBodyBytes, answer)
}

// readJSON also closes the body.
func readJSON(body io.ReadCloser, limit int64, answer any) error {
	defer body.Close()
	limited := &io.LimitedReader{R: body, N: limit}
	err := json.NewDecoder(limited).Decode(answer)
	if err != nil && limited.N == 0 {
		return fmt.Errorf("the answer is longer than %d MiB", limit>>20)
	}
	return err
}
