package driver

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/textproto"
	"time"

	"rowlock/internal/core/holder"
)

const (
	// readyWithin is how long a node may take to say that it is ready, before the next one is asked.
	readyWithin = 2 * time.Second
	// maxAdminAnswer holds the settings of far more tables than a cluster may have.
	maxAdminAnswer = 64 << 20
)

// Admin posts a request to a path of the admin interface (see package api), at the first node that is ready.
// The request goes to one node only, since a request that gets no answer may have taken effect.
//
// The error is ErrInvalid for a request that is wrong or needs another role, ErrAborted for one whose precondition has failed,
// and otherwise ErrUnavailable.
func (p *Pool) Admin(ctx context.Context, path string, request, response any) error {
	body, err := json.Marshal(request)
	if err != nil {
		return fmt.Errorf("%w: %w", holder.ErrInvalid, err)
	}
	if (*p.inUse.Load())[0].ctx.Err() != nil {
		return fmt.Errorf("%w: %w", holder.ErrUnavailable, holder.ErrClosed)
	}
	call := adminCall{pool: p}
	for _, call.addr = range p.Nodes() {
		if err = call.checkReady(ctx); err == nil {
			return call.do(ctx, "POST", path, body, response)
		} else if ctx.Err() != nil {
			break
		}
	}
	return err
}

// An adminCall speaks HTTP/1.0, in which an answer ends with its connection. Package net/http would add megabytes to every client.
type adminCall struct {
	pool *Pool
	addr string
}

func (c adminCall) checkReady(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, readyWithin)
	defer cancel()
	return c.do(ctx, "GET", "/readyz", nil, new(string))
}

func (c adminCall) do(ctx context.Context, method, path string, body []byte, response any) error {
	status, answer, err := c.exchange(ctx, method, path, body)
	if err != nil && ctx.Err() != nil {
		err = ctx.Err()
	} else if err == nil && status == 200 {
		err = json.Unmarshal(answer, response)
	}
	switch why := bytes.TrimSpace(answer); {
	case err != nil:
		return fmt.Errorf("%w: no answer from %s: %w", holder.ErrUnavailable, c.addr, err)
	case status == 200:
		return nil
	case status == 400 || status == 403:
		return fmt.Errorf("%w: %s", holder.ErrInvalid, why)
	case status == 412:
		return fmt.Errorf("%w: %s", holder.ErrAborted, why)
	default:
		return fmt.Errorf("%w: %s says: %s", holder.ErrUnavailable, c.addr, why)
	}
}

func (c adminCall) exchange(ctx context.Context, method, path string, body []byte) (status int, answer []byte, _ error) {
	conn, headers, err := c.pool.DialWeb(ctx, c.addr, "http/1.1")
	if err != nil {
		return 0, nil, err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	request := fmt.Appendf(nil, "%s %s HTTP/1.0\r\n", method, path)
	for name, value := range headers {
		request = fmt.Appendf(request, "%s: %s\r\n", name, value)
	}
	_, err = fmt.Fprintf(conn, "%sContent-Length: %d\r\n\r\n%s", request, len(body), body)
	if err != nil {
		return 0, nil, err
	}
	reader := textproto.NewReader(bufio.NewReader(io.LimitReader(conn, maxAdminAnswer)))
	line, err := reader.ReadLine()
	if err == nil {
		_, err = fmt.Sscanf(line, "%s %d", new(string), &status)
	}
	if err == nil {
		_, err = reader.ReadMIMEHeader()
	}
	if err == nil {
		answer, err = io.ReadAll(reader.R)
	}
	return status, answer, err
}
