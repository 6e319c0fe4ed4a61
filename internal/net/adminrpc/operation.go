// Package adminrpc carries an operator's requests to a process's admin address,
// as JSON over HTTP. A server's package declares each operation once, and both
// its handler and the command line are typed by that declaration.
//
// Releases differ only by added operations and fields. An older process refuses a
// request that uses one, and an older caller ignores one in an answer.
package adminrpc

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"
	"slices"

	"holdout/internal/cluster"
	"holdout/internal/trail/action"
)

const (
	maxBodyBytes = 4 << 20
	maxBulkBytes = 1 << 30
)

// Operation names one thing that an operator can have a process do.
type Operation[Request, Response any] string

// BulkOperation is an Operation whose request or answer may have up to maxBulkBytes.
type BulkOperation[Request, Response any] string

func pathOf(name string) string { return "/operations/" + name }

// AsksFor reports whether a request is for one of the named operations.
func AsksFor(r *http.Request, names ...string) bool {
	return slices.ContainsFunc(names, func(name string) bool { return r.URL.EscapedPath() == pathOf(name) })
}

// Handle makes do answer the operation. Its error reaches the operator as it is,
// so it should say what to do next.
func (op Operation[Request, Response]) Handle(mux *http.ServeMux, do func(context.Context, Request) (Response, error)) {
	handleJSON(mux, string(op), maxBodyBytes, do)
}

// Handle is like Operation.Handle.
func (op BulkOperation[Request, Response]) Handle(mux *http.ServeMux, do func(context.Context, Request) (Response, error)) {
	handleJSON(mux, string(op), maxBulkBytes, do)
}

func handleJSON[Request, Response any](mux *http.ServeMux, name string, limit int64, do func(context.Context, Request) (Response, error)) {
	handle(mux, name, limit, func(w http.ResponseWriter, r *http.Request, request Request) {
		response, err := do(withCallersFormat(r), request)
		if err != nil {
			http.Error(w, err.Error(), statusOf(err))
			return
		}
		WriteJSON(w, response)
	})
}

func handle[Request any](mux *http.ServeMux, name string, limit int64, answer func(http.ResponseWriter, *http.Request, Request)) {
	mux.HandleFunc("POST "+pathOf(name), func(w http.ResponseWriter, r *http.Request) {
		var request Request
		decoder := json.NewDecoder(http.MaxBytesReader(w, r.Body, limit))
		decoder.DisallowUnknownFields()
		if err := decoder.Decode(&request); err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		answer(w, r, request)
	})
}

// Call has one process do the operation, and waits for as long as ctx allows.
func (op Operation[Request, Response]) Call(ctx context.Context, c *Client, p cluster.Process, request Request) (Response, error) {
	return call[Response](ctx, c, p, string(op), maxBodyBytes, request)
}

// Call is like Operation.Call.
func (op BulkOperation[Request, Response]) Call(ctx context.Context, c *Client, p cluster.Process, request Request) (Response, error) {
	return call[Response](ctx, c, p, string(op), maxBulkBytes, request)
}

func call[Response any](ctx context.Context, c *Client, p cluster.Process, name string, limit int64, request any) (Response, error) {
	var response Response
	answer, err := c.post(ctx, p, name, request)
	if err == nil {
		err = readJSON(answer.Body, limit, &response)
	}
	return response, err
}

func (c *Client) post(ctx context.Context, p cluster.Process, name string, request any) (*http.Response, error) {
	text, err := json.Marshal(request)
	if err != nil {
		return nil, err
	}
	if !IsQuestion(name) {
		action.Of(ctx).Acts(string(p), c.teller(p))
	}
	return c.exchange(ctx, p, http.MethodPost, pathOf(name), bytes.NewReader(text))
}

// WriteJSON answers with a value.
func WriteJSON(w http.ResponseWriter, value any) {
	text, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		http.Error(w, "encoding the answer: "+err.Error(), http.StatusInternalServerError)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	w.Write(append(text, '\n'))
}
