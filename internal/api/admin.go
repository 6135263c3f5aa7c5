package api

import (
	"context"
	"net/url"

	"rowlock/internal/placement/record"
)

// Status describes the whole cluster, as far as one node can learn it.
type Status struct {
	Cluster string `json:"cluster"`
	From    string `json:"from"` // the node that answered
	// Ready means that every shard serves, none is moving, and every coordinator votes.
	Ready   bool   `json:"ready"`
	Quorum  bool   `json:"quorum"`
	Problem string `json:"problem,omitempty"` // why it is not ready

	Shards  int `json:"shards"`
	Serving int `json:"serving"` // shards that their owners confirmed
	Moving  int `json:"moving"`

	Defaults   record.Settings `json:"defaults"`
	Nodes      []NodeStatus    `json:"nodes"`
	Unanswered []string        `json:"unanswered"` // names of nodes
}

// NodeStatus is one node's part of a Status.
type NodeStatus struct {
	Name        string  `json:"name"`
	Addr        string  `json:"addr"`
	HTTP        string  `json:"http"`
	Capacity    float64 `json:"capacity"`
	Shards      []int   `json:"shards"` // that it owns; a node with none is a standby
	Draining    bool    `json:"draining"`
	Coordinator bool    `json:"coordinator"` // it votes in etcd
	Leader      bool    `json:"leader"`      // it leads etcd
	Controller  bool    `json:"controller"`  // it places shards
	Stats       *Stats  `json:"stats"`       // nil if it did not answer
}

// Status asks the node at addr about the whole cluster. It works without a quorum.
func (c Client) Status(ctx context.Context, addr string) (Status, error) {
	return get[Status](ctx, c, addr, "/v1/status")
}

// Owner says where a whole table lives.
type Owner struct {
	Shard int    `json:"shard"`
	Node  string `json:"node"`
	Epoch uint64 `json:"epoch"`
}

// Owner asks the node at addr who owns a table, given as its String.
func (c Client) Owner(ctx context.Context, addr, table string) (Owner, error) {
	return get[Owner](ctx, c, addr, "/v1/owner?table="+url.QueryEscape(table))
}

// Tables returns all the table settings that were made.
func (c Client) Tables(ctx context.Context, addr string) (record.Tables, error) {
	return get[record.Tables](ctx, c, addr, "/v1/tables")
}

// A TableChange sets the fields that are not nil. A zero value goes back to the default.
type TableChange struct {
	Table      string  `json:"table"` // its String, or record.Default
	Name       *string `json:"name,omitempty"`
	Budget     *int    `json:"budget,omitempty"`
	ExactLimit *int    `json:"exact_limit,omitempty"`
	Policy     *string `json:"policy,omitempty"`
}

// Apply returns s as c changes it.
func (c TableChange) Apply(s record.Settings) record.Settings {
	set(&s.Name, c.Name)
	set(&s.Budget, c.Budget)
	set(&s.ExactLimit, c.ExactLimit)
	set(&s.Policy, c.Policy)
	return s
}

func set[T any](field, to *T) {
	if to != nil {
		*field = *to
	}
}

// SetTable changes a table's settings on the live cluster, and returns all of them.
func (c Client) SetTable(ctx context.Context, addr string, change TableChange) (record.Tables, error) {
	return post[record.Tables](ctx, c, addr, "/v1/tables", change)
}

// A Drain asks a node to hand over all its shards and take no more, or to take its share again.
type Drain struct {
	Undo bool `json:"undo"`
}

// Drain returns once the node at addr owns nothing.
func (c Client) Drain(ctx context.Context, addr string, d Drain) error {
	_, err := post[struct{}](ctx, c, addr, "/v1/drain", d)
	return err
}

// A Forget is an operator's word that some nodes, by name or address, will never return with their data folders.
type Forget struct {
	Nodes []string `json:"nodes"`
}

// Forget returns once the cluster has a quorum, and waits for those nodes in nothing.
func (c Client) Forget(ctx context.Context, addr string, f Forget) error {
	_, err := post[struct{}](ctx, c, addr, "/v1/forget", f)
	return err
}

// Backup returns what a new cluster needs to take this one's place.
func (c Client) Backup(ctx context.Context, addr string) (record.Backup, error) {
	return get[record.Backup](ctx, c, addr, "/v1/backup")
}

// Ready returns nil if the node at addr holds its lease, serves its shards, and votes if it should.
func (c Client) Ready(ctx context.Context, addr string) error {
	_, err := get[string](ctx, c, addr, "/readyz")
	return err
}
