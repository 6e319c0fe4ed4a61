package operation

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"

	"holdout/internal/cluster"
)

// identityHeader names the process that a request is for, and the one that
// answered. So a process of another cluster that has taken over an address
// neither obeys the request nor is mistaken for ours.
const identityHeader = "Holdout-Process"

func identity(c *cluster.Cluster, p cluster.Process) string { return string(p) + " " + c.ID }

// Identify signs a process's answers, and refuses requests meant for another.
func Identify(c *cluster.Cluster, self cluster.Process, next http.Handler) http.Handler {
	own := identity(c, self)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(identityHeader, own)
		if wanted := r.Header.Get(identityHeader); wanted != "" && wanted != own {
			http.Error(w, "this is "+own, http.StatusMisdirectedRequest)
			return
		}
		next.ServeHTTP(w, r)
	})
}

// Client reaches the admin addresses of a cluster.
type Client struct {
	Cluster *cluster.Cluster
	http    *http.Client
}

// NewClient ignores HTTP_PROXY, and keeps no connection to a process that may die.
func NewClient(c *cluster.Cluster) *Client {
	return &Client{Cluster: c, http: &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}}
}

// Do sends one request, and returns the body of a successful answer.
func (c *Client) Do(ctx context.Context, p cluster.Process, method, path string, body io.Reader) (io.ReadCloser, error) {
	address := c.Cluster.Endpoint(p).Admin
	request, err := http.NewRequestWithContext(ctx, method, "http://"+address+path, body)
	if err != nil {
		return nil, err
	}
	request.Header.Set(identityHeader, identity(c.Cluster, p))
	response, err := c.http.Do(request)
	if err != nil {
		return nil, err
	}
	if response.Header.Get(identityHeader) != identity(c.Cluster, p) {
		response.Body.Close()
		return nil, fmt.Errorf("what answers on %s is not %s of this cluster", address, p)
	}
	if response.StatusCode != http.StatusOK {
		defer response.Body.Close()
		reason, _ := io.ReadAll(io.LimitReader(response.Body, maxBodyBytes))
		return nil, fmt.Errorf("%s: %s", p, bytes.TrimSpace(reason))
	}
	return response.Body, nil
}

// Get decodes the JSON at a path into answer.
func (c *Client) Get(ctx context.Context, p cluster.Process, path string, answer any) error {
	body, err := c.Do(ctx, p, http.MethodGet, path, nil)
	if err != nil {
		return err
	}
	defer body.Close()
	return json.NewDecoder(io.LimitReader(body, maxBodyBytes)).Decode(answer)
}
