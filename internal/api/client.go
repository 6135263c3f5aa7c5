// Package api is the admin interface of a node: JSON over HTTP, on either of its ports.
// It holds the messages and a client, and imports no server code.
package api

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
)

// Every POST names the version of this interface, and a node refuses any but its own.
// A browser cannot send the header across origins, so no web page can drive a node.
const (
	VersionHeader = "Rowlock-Version"
	Version       = "1"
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

func post[T any](ctx context.Context, c Client, addr, path string, request any) (T, error) {
	var reply T
	body, err := json.Marshal(request)
	if err == nil {
		err = c.do(ctx, http.MethodPost, addr, path, bytes.NewReader(body), &reply)
	}
	return reply, err
}

func (c Client) do(ctx context.Context, method, addr, path string, body io.Reader, reply any) error {
	req, err := http.NewRequestWithContext(ctx, method, "http://"+addr+path, body)
	if err != nil {
		return fmt.Errorf("bad address %q", addr)
	}
	req.Header.Set(VersionHeader, Version)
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
