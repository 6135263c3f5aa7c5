package api

import "context"

// A PreparedTxn outlives its client.
type PreparedTxn struct {
	Name     string  `json:"name"`
	ID       string  `json:"id"`
	Label    string  `json:"label"`
	AgeMs    float64 `json:"age_ms"` // since it was prepared
	Shards   int     `json:"shards"` // in which it was found
	Locked   int64   `json:"locked"`
	HasName  bool    `json:"has_name"` // Attach would find it. Otherwise it is only remains, and another transaction may have the name by now
	Attached bool    `json:"attached"` // a client is connected for it
	Blocks   bool    `json:"blocks"`   // somebody waits for it
}

// Prepared lists such transactions, the oldest first.
type Prepared struct {
	Coverage
	Txns   []PreparedTxn `json:"txns"`
	More   bool          `json:"more"`             // there are others, past the limit
	Serves []int         `json:"serves,omitempty"` // in one node's answer: the shards that it speaks for
}

// Prepared asks the node at addr about the whole cluster.
func (c Client) Prepared(ctx context.Context, addr string, q Query) (Prepared, error) {
	return get[Prepared](ctx, c, addr, "/v1/prepared?"+q.Encode())
}

// PreparedHere asks the node at addr about itself.
func (c Client) PreparedHere(ctx context.Context, addr string, q Query) (Prepared, error) {
	return get[Prepared](ctx, c, addr, "/v1/node/prepared?"+q.Encode())
}

// Lacking is given some shards for each of some transactions. It returns those where the node at addr knows the transaction to have no whole branch.
func (c Client) Lacking(ctx context.Context, addr string, shards map[string][]int) (map[string][]int, error) {
	return post[map[string][]int](ctx, c, addr, "/v1/node/lacking", shards)
}
