// Package operation carries an operator's requests to a process's admin address,
// as JSON over HTTP. A server's package declares each operation once, and both
// its handler and the command line are typed by that declaration.
package operation

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"net/http"

	"holdout/internal/cluster"
)

const maxBodyBytes = 4 << 20

// Operation names one thing that an operator can have a process do.
type Operation[Request, Response any] string

func (op Operation[Request, Response]) path() string { return "/operations/" + string(op) }

// Handle makes do answer the operation. Its error reaches the operator as it is,
// so it should say what to do next.
func (op Operation[Request, Response]) Handle(mux *http.ServeMux, do func(context.Context, Request) (Response, error)) {
	mux.HandleFunc("POST "+op.path(), func(w http.ResponseWriter, r *http.Request) {
		var request Request
		decoder := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxBodyBytes))
		decoder.DisallowUnknownFields()
		if err := decoder.Decode(&request); err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		response, err := do(r.Context(), request)
		if err != nil {
			http.Error(w, err.Error(), http.StatusConflict)
			return
		}
		WriteJSON(w, response)
	})
}

// Call has one process do the operation, and waits for as long as ctx allows.
func (op Operation[Request, Response]) Call(ctx context.Context, c *Client, p cluster.Process, request Request) (Response, error) {
	var response Response
	text, err := json.Marshal(request)
	if err != nil {
		return response, err
	}
	body, err := c.Do(ctx, p, http.MethodPost, op.path(), bytes.NewReader(text))
	if err != nil {
		return response, err
	}
	defer body.Close()
	return response, json.NewDecoder(io.LimitReader(body, maxBodyBytes)).Decode(&response)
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
