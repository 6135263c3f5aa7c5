// Package api is the admin interface of a node: JSON over HTTP, on either of its ports.
// It holds the messages and a client, and imports no server code.
package api

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
)

// A Client calls any node. The zero Client is ready to use.
type Client struct {
	HTTP *http.Client // nil for plain connections
}

// An Error is a node's refusal, as opposed to its silence.
type Error struct {
	Status  int
	Message string
}

func (e *Error) Error() string { return e.Message }

var plain = &http.Client{Transport: &http.Transport{}}

func get[T any](ctx context.Context, c Client, addr, path string) (T, error) {
	var reply T
	err := c.do(ctx, http.MethodGet, addr, path, nil, &reply)
	return reply, err
}

func (c Client) do(ctx context.Context, method, addr, path string, body io.Reader, reply any) error {
	req, err := http.NewRequestWithContext(ctx, method, "http://"+addr+path, body)
	if err != nil {
		return fmt.Errorf("bad address %q", addr)
	}
	hc := c.HTTP
	if hc == nil {
		hc = plain
	}
	resp, err := hc.Do(req)
	if ue, ok := errors.AsType[*url.Error](err); ok {
		return fmt.Errorf("no answer from %s: %w", addr, ue.Err)
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		text, _ := io.ReadAll(io.LimitReader(resp.Body, 1024))
		return &Error{resp.StatusCode, strings.TrimSpace(string(text))}
	}
	return json.NewDecoder(resp.Body).Decode(reply)
}
