// Package engine is a front end: a MySQL server on go-mysql-server that keeps no state beyond its sessions.
//
// Transactions are READ COMMITTED. A statement reads a snapshot of the store, with its transaction's earlier writes laid over it.
// If it locks rows, it reads each again under its lock (scan.go). Writes stay in the front end until the commit (editor.go).
package engine

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"

	sqle "github.com/dolthub/go-mysql-server"
	"github.com/dolthub/go-mysql-server/server"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/sqltypes"
	querypb "github.com/dolthub/vitess/go/vt/proto/query"
	"github.com/sirupsen/logrus"

	"rowlock"
	"rowsql/locking"
	"rowsql/store"
)

// Config describes a front end.
type Config struct {
	Name   string
	Locks  *rowlock.Client
	Store  string // its address
	Unsafe bool   // see locking.Session
}

// Serve answers MySQL's clients until the listener fails.
func Serve(listener net.Listener, config Config) error {
	logrus.SetLevel(logrus.ErrorLevel) // or every error that a client gets is logged too
	engine := sqle.NewDefault(provider{})
	engine.Analyzer.ExecBuilder.PriorityBuilder = planWatcher{}
	engine.Analyzer.Catalog.RegisterFunction(sql.NewEmptyContext(), lockShareFunction, lockTimeFunction)
	// go-mysql-server allows a timeout of only 1 s, and would accept any level of isolation.
	both := sql.GetMysqlScope(sql.SystemVariableScope_Both)
	sql.SystemVariables.AddSystemVariables([]sql.SystemVariable{
		&sql.MysqlSystemVariable{Name: lockTimeout, Scope: both, Dynamic: true, Default: int64(50), Type: types.NewSystemIntType(lockTimeout, 1, 1<<30, false)},
		&sql.MysqlSystemVariable{Name: isolation, Scope: both, Dynamic: true, Default: "READ-COMMITTED", Type: types.NewSystemEnumType(isolation, "READ-COMMITTED")},
	})
	h := &handler{config: config}
	s, err := server.NewServerWithHandler(server.Config{Listener: listener}, engine, sql.NewContext, h.newSession, nil,
		func(inner mysql.Handler) (mysql.Handler, error) {
			h.Handler = inner
			return h, nil
		})
	if err != nil {
		return err
	}
	return s.Start()
}

const lockTimeout, isolation = "innodb_lock_wait_timeout", "transaction_isolation"

// A handler stands before that of go-mysql-server, to see each statement begin and end.
type handler struct {
	mysql.Handler
	config   Config
	sessions sync.Map // by the connection's id
}

func (h *handler) newSession(_ context.Context, c *mysql.Conn, addr string) (sql.Session, error) {
	h.closeSession(c) // a client may reset its connection
	client := sql.Client{User: c.User, Address: "localhost", Capabilities: c.Capabilities}
	s := &session{
		BaseSession: sql.NewBaseSessionWithClientServer(addr, client, c.ConnectionID),
		locking: locking.Session{
			Client: h.config.Locks, Store: &store.Conn{Addr: h.config.Store}, Unsafe: h.config.Unsafe,
			Label: fmt.Sprintf("%s, connection %d", h.config.Name, c.ConnectionID),
		},
	}
	h.sessions.Store(c.ConnectionID, s)
	return s, nil
}

func (h *handler) closeSession(c *mysql.Conn) {
	if s, ok := h.sessions.LoadAndDelete(c.ConnectionID); ok {
		s.(*session).close()
	}
}

func (h *handler) ConnectionClosed(c *mysql.Conn) {
	h.closeSession(c)
	h.Handler.ConnectionClosed(c)
}

// run passes the first statement of query to inner, and returns the rest.
func (h *handler) run(ctx context.Context, c *mysql.Conn, query string, inner func(statement) error) (rest string, _ error) {
	s, ok := h.sessions.Load(c.ConnectionID)
	if !ok {
		return "", errors.New("the connection has no session")
	}
	st, err := readStatement(query)
	if err == nil {
		err = s.(*session).run(ctx, st.clause, func() error { return inner(st) })
	}
	if err != nil {
		return "", err
	}
	return st.rest, nil
}

func (h *handler) ComMultiQuery(ctx context.Context, c *mysql.Conn, query string, send mysql.ResultSpoolFn) (string, error) {
	return h.run(ctx, c, query, func(st statement) error {
		return h.Handler.ComQuery(ctx, c, st.text, func(r *sqltypes.Result, _ bool) error { return send(r, st.rest != "") })
	})
}

func (h *handler) ComQuery(ctx context.Context, c *mysql.Conn, query string, send mysql.ResultSpoolFn) error {
	_, err := h.run(ctx, c, query, func(st statement) error { return h.Handler.ComQuery(ctx, c, st.whole(), send) })
	return err
}

func (h *handler) ComPrepare(ctx context.Context, c *mysql.Conn, query string, p *mysql.PrepareData) (fields []*querypb.Field, _ error) {
	_, err := h.run(ctx, c, query, func(st statement) (err error) {
		fields, err = h.Handler.ComPrepare(ctx, c, st.whole(), p)
		return err
	})
	return fields, err
}

func (h *handler) ComStmtExecute(ctx context.Context, c *mysql.Conn, p *mysql.PrepareData, send func(*sqltypes.Result) error) error {
	_, err := h.run(ctx, c, p.PrepareStmt, func(st statement) error {
		copied := *p
		copied.PrepareStmt = st.whole()
		return h.Handler.ComStmtExecute(ctx, c, &copied, send)
	})
	return err
}
